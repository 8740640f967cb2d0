# A `transient` helper failed a swap

**Found by** a model-run test of the fixes to values, with `TransientHelperFailsSwap`. An encrypted field beside a `transient` mapper failed `compareAndSet`. A `transient` cache of a map's keys made a swap of an equal value return false. No release had this.

**Cause.** `ExcusedState` compares excused fields, since accessors may store them. It had Jackson describe the helper's class, which Jackson rejects. And it decoded the two values from bytes in different orders, which the cache followed.

**Fix.** A class that Jackson rejects is compared by its fields. Where order is passed over, both values are decoded from JSON with sorted sets and maps.

Passing over whatever cannot be compared would bring back the stale swap that deleted data. To find out whether a field is stored, one could change it and encode again, but the object that holds it may be shared by the whole program.

With a codec of the application's, or with object ids, nothing can be sorted. [That case](cache-fails-swap-with-own-codec.md) was mended later.

**Test.** `ExcusedStateTest.aHelperThatJacksonCannotDescribeNeitherFailsASwapNorHidesAChange` and `aCacheOfAnOrderThatIsPassedOverIsPassedOverToo`, which both failed before.
