# A wait for one key was taken for a queue at its owner

A model-run test of [queue times](../overload/queue-times.md) found two faults that 0.8.0 did not have.

| A caller | Its quick writes to other keys of a healthy owner |
|---|---|
| calls a function that never returns, 100 times a second | 22 to 28% were refused as overloaded, for as long as it lasted |
| makes 500 transfers a second with an owner that freezes | Waited 0.9 to 2.5 s, and up to 8% were refused. At 2,000 a second, 24 to 38% |

## Cause

A write's wait behind its thread's earlier ones, or in a back-off, counted as queue time. The lanes narrowed, and the waiting writes then held all of their room.

## Fix

If a later write to the same owner has met no queue, the earlier one waited for its keys. It then opens no lane for that owner, and its wait at the caller does not count.
What the owner reports still counts for the shard's lane, since the later write may have gone to another shard.

| One run each | Stuck function | 500 transfers a second | 2,000 |
|---|---|---|---|
| Only no lane for the owner | None refused, longest 32 ms | Longest 983 ms, 2 refused | 0 to 30% refused |
| Both | | None refused, longest 40 ms | 6 to 28% refused |

So it still showed at the higher rate. Two more changes followed. No wait for a key counts as queue time any more, at the owner or at the caller; one round of three then still had 10% refused.
And an engine that is short of CPU narrows no lane in which an answer has just met no queue. `LostOwnerHoldsUpLivingOne` then passed four times, frozen and killed, and was deleted. `LaneTest` has the second case.
`LostPartnerTest` failed for one of its three seeds without the fix.
