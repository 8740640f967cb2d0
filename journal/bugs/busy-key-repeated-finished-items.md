# A busy key's finished items came again

A model-run test of the core found it, with `RareThrowStopsConsumerOfBusyKey` and `CloseRepeatsItemsOfBusyKey`.
A handler that failed one call in 20 never passed the first 9,500 of 30,000 changes. A clean close interrupted a quick handler, and repeated 19,500 items.

## Cause

A cursor moved only by pages of 250 commits, and one commit can hold thousands of items. Between a page's calls of the handler nothing was saved, and nothing looked at the lease or at a close.

## Fix

The handler's thread reports to its worker between calls, and goes on only if the lease holds and no part is leaving. A cursor lists what is `Finished` beyond it, and that is saved with it.
[The design](../features/feed-bounds.md) has the options.

## Cost

One exchange between two threads for each further call of a batch. A consumer's key grows by up to 3 KB for each range that is in the middle of a page.
A worker of an earlier release ignores that list, and repeats those items, as it did before.

## Test

`FeedTest.oneCommitsEventsComeOnceThoughTheHandlerFailsAndIsClosedAmongThem`, and the three cases of `WorkerTest` with many items in an entry. The simulation's handlers now stop and fail within entries.
A list that is stale after an erasure or a restore skips nothing, as two more cases show. Nor does passing between this build and 0.10.0: `ReleasedConsumersTest`.
