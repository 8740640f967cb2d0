# A `transient` cache failed the swap of an equal value, with an application's codec

**Found by** reading the code after [an earlier fix](transient-helper-fails-swap.md).

**Cause.** The cache followed the order of the bytes, which only the JSON codec can sort.

**Fix.** `Transplant` gives a fresh decoding the other value's excused fields. If it encodes as before, they are caches. It passes over any object that two decodings share.

**Test.** `ExcusedStateTest.soItIsWhereTheBytesCannotBeSortedUnlessTheCodecStoresThatOrder`. Object ids take the same path, and have no test.

**Cost.** One more decoding and two encodings, when two values differ only in excused fields.
