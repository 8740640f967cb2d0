# A true retry was unverified if its argument had an own collection

**Found by** a model-run test of the fixes to receipts, as `SealedMultisetRetryIsUnverified`. No release had it.

**How it showed.** A retry whose bytes differed, by a cipher or a set's order, threw `UnverifiedRetryException`. A Guava multiset was enough, or a `transient` field that led to a Guava cache.

**Cause.** The fix of `SlotBagPassesAsRetry` took an unknown digest for a difference, and there is none for an own collection with a field that is not `transient`.

**Fix.** [The change was undone](../calls/fields-of-own-collections.md), which opens `SlotBagPassesAsRetry` again.

**Test.** The program.
