# A deserializer that reached Spring overflowed the stack

**Found by** a model-run test of deploys. A `@JsonComponent` could publish an event, and `table(...)` threw `StackOverflowError`. Release 0.10.0 does too.

**Cause.** `FormSurvey` takes the classes that such code names for stored ones. It visits an application's class once, but a library's wherever it stands, and some of the JDK's lead back to themselves, as `Method` and `Rectangle` do.
We had guessed that Spring was merely too deep, and that the depth needed a bound.

**The first fix,** 46124973, ended the circle and dropped the facts of every class that the field's code names, since they might depend on the JDK and on the order of reflection.
A model-run test moved an ordinal there, and a sword read as a bow. That is worse than a failure at the start, so it was undone.

**Fix.** A survey runs as before until it comes back to where it has stood, with no new class met. Only one that never ended does that, so no stored entry changes. It then begins again, and removes each of the two worries by itself:

- A library's class that leads into a circle counts by its name and its type's parameters. What the JDK has inside it is no fact.
- Fields are taken by their names' order. A class has its facts where it is first met, and each JVM lists getters in its own order.

All other facts stay, those of the application's classes and of the library's that lead into no circle.

**Test.** `CircularClassOverflowsStack`, `CircleHidesMovedOrdinal`, `FrameworkDeserializerTest`, and four cases of `FormsTest`, which overflow without the fix. One of them also fails without the order.
By hand, a class with a `Method`, a `Rectangle`, a `Thread`, a `Throwable`, a `ClassLoader` and a `JButton` was recorded on JDK 17 and admitted on 25.

**Cost.** A mix-in on such a circular class of the JDK is not compared.

**What remains.** The service that showed it now opens its table, in 3 to 4 s on a busy machine, with an entry of 48 KB. But each of seven later processes was refused, for one fact alone: the digest of the deserializer, whose field holds Spring's whole context.
That is the open `SettingOfOneProcessRefusesRestart`. To leave Spring's publisher out of digests might change those that earlier releases have recorded, and was not built.
