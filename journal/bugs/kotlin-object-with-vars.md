# A Kotlin `object` with other stored `var`s no longer read

**Found by** reading the fix of [shared objects](../values/shared-objects.md) in 0.10.0. A sealed class's `object` inherits a `var`. 0.9.1 stored it, and 0.10.0 failed the read unless the singleton had the same value.

**Cause.** No copy equals such an `object`, so that fix made none.

**Fix.** One rule, `Ownership.standsFor`, for the library's reading and Jackson's. The singleton stands for a value only if no more than its constants differ. Otherwise the value is a copy with what is stored, as for a constant in Java.
No reading can have both the identity and the state without writing into the singleton, and the state is the data. So `==` misses that copy, and `is` does not.

**Test.** `KotlinTest.anObjectWithOtherStoredVarsReadsAsACopyWithThem`. **Cost.** None for other values.
