# A retry showed a result that had been erased

**Found by** a model-run test of the core: `RetryPassesErase`. A thread began an `erase`, and then retried an earlier request, which returned the erased result.

**Cause.** The retry's look-up read the store while the erasure's commit was still out, and its answer was used whatever had run since.

**Fix.** A look-up notes the key's life as the store is known to have it. If the key is in another life when the receipt is used, it is looked up again.
Treating the receipt as erased instead would be wrong for a request that ran after the erasure.

**Cost.** Such a retry repeats its look-up until the erasure has landed. A busy key's ledger takes 16 more bytes of heap.

**Test.** `OrderScenarioTest.aRetryBehindAnErasureDoesNotGetTheErasedResult` failed without the fix.
