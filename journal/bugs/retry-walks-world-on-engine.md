# A true retry stopped its member

**Found by** a model-run test of the fixes to receipts, as `RetryWalksWorldOnEngine`. No release had it.

**How it showed.** A tiny argument had a codec whose bytes vary, and an unstored `transient` field that led to four million tiles. Each retry timed out, and so did other keys' puts.

**Cause.** The fix of `SlotBagPassesAsRetry` followed all fields with no bound, on the engine's thread.

**Fix.** [The change was undone](../calls/fields-of-own-collections.md), which opens `SlotBagPassesAsRetry` again.

**Test.** The program. It fails only if each of three retries holds other puts for 1 s, so that a busy machine does not fail it. Its first version failed at any one of them, so a stall of the first retry alone would now pass.
