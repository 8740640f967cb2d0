# A deserializer that reached Spring overflowed the stack

**Found by** a model-run test of deploys. A `@JsonComponent` could publish an event, and `table(...)` threw `StackOverflowError`. Release 0.10.0 does too. **Open:** the fix below was undone.

**Cause.** `FormSurvey` takes the classes that such code names for stored ones. It visits an application's class once, but a library's wherever it stands, and some of the JDK's lead back to themselves, as `Method` and `Rectangle` do.
We had guessed that Spring was merely too deep, and that the depth needed a bound.

**The fix that was tried** is 46124973. It does not enter an object that it is inside of, unless it has met a new class since. Only a survey that never ended does that, so no stored entry changes.
Such a form has no facts about the classes that its code names: there were 2,000, which may depend on the JDK and on the order of reflection. It says "a part that cannot be examined". The code's own digest stays.

**Test.** `CircularClassOverflowsStack`, which is expected to fail. It takes the place of a case of `FrameworkDeserializerTest`.

**Why it was undone.** In such a field, a change in any class that its code names went unnoticed. A model-run test moved an ordinal there, and a sword read as a bow. That is worse than a failure at the start.
A fix that keeps the facts of the application's own classes is left to try.
