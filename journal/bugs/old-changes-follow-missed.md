# A handler got changes from before a gap after it had heard of the gap

**Found by** a model-run test of the core, in 0.9.1: `OldChangesFollowMissed`.

**How it showed.** A consumer blocked for longer than the feed's time. It then heard `missed`, caught up with a scan, and was given older changes, which overwrote what it had scanned.
The newer ones had left the store. 137 to 355 of 30,000 balances in its copy stayed wrong.

**Cause.** `Delivery` joined pages that it had read ahead with the later page that reported the gap, and a batch's gap is told before all of its items.

**Fix.** A page with a gap is the first of its range in a batch. That also makes `since` the time of the last item before the gap.
Dropping the earlier pages would also have mended a copy, but would have lost events that could still be delivered.

**Cost.** A consumer that is far behind may hear `missed` more often: once for each gap, where several shared a call.

**Test.** `WorkerTest.whatWasReadAheadOfAGapComesBeforeTheNewsOfIt`.
