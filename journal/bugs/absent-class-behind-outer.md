# A class that was absent failed a first put with an id

**Found by** a model-run test of the fixes to receipts, as `AbsentClassBehindOuterFailsCallWithId`. No release had it.

**How it showed.** A put of over 1 KiB threw `NoClassDefFoundError`, and stored nothing. Its items were of an inner class, whose outer class had a field of an absent dependency.

**Cause.** The fix of `SlotBagPassesAsRetry` had the digest follow links to outer objects, and listing that class's fields throws.

**Fix.** [The change was undone](../calls/fields-of-own-collections.md), which opens `SlotBagPassesAsRetry` again.

**Test.** The program.
