# A static factory hid a reused id

**Found by** model-run tests of the core and the clients: `FactoryHidesReusedId` and `AbsentClassFailsCallsWithIds`.

**Cause.** All fields of a class counted as filled by a setting if any static factory read the clock or a static field, used or not. The search for factories also threw if one named an absent class.

**Fix.** The rule is gone. A factory counts as its caller's code, as it did in 0.10.0. No rule can be right: a retry through a factory whose limit has changed, and another request past it, give the very same object.

**Cost.** That retry is called reused, as is one through a builder. `RetryCheckTest` expects that failure.

**Test.** `RetryCheckTest.aFactoryThatReadsTheClockHidesNoOtherRequest`, and the two programs.
