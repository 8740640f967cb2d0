# Large writes that waited for a dead owner stopped all large reads of their member

A model-run test of the core found it, with `SavesToDeadOwnerStopLargeReads`. After 200 saves of 100 kB to a killed owner, a `get` of a healthy owner's value failed after 2.5 s as overloaded.

## Cause

Large reads and writes shared one line and one budget for each shard, and a write keeps its room while it waits out a lease.

## Fix

`Router` gives large reads their own line and budget, as small ones have.

## Cost

A member may have one more budget under way: 4 to 16 MiB by its `maxMemoryBytes`, and under twice that with several shards.

## What is left

By the code, large writes to healthy owners on the same shard still wait behind those to the dead one, until its lease ends. Giving a waiting write's room back was weighed and not built: all of them would then start at once when the lease ends.

## Test

`LostOwnerOfLargeValuesTest.writesThatWaitForItsLeaseLeaveRoomForReads`, which failed before.
