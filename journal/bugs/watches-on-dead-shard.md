# Watches on a dead shard made their member refuse every read

A model-run test of the core found it, with `WatchesOnDeadShardStopReads`. With 20,000 watches on a dead shard, each `get` on the healthy one failed as overloaded.

**Cause.** Watches repeat a failed read for ever. They stood in the line of the callers' reads, and the gate refuses callers while that line is long.

**Fix.** Watches' reads have an `Admission` of their own. They can hold as many bytes again as other small reads. Watches on healthy shards still share that line with the others.

**Test.** `DeadShardTest.watchesThatWaitForItLeaveRoomForCallersReads`, which fails without the fix. Three earlier scenarios passed without it. One like them was traced: its member had seen no value of the table,
so the watches' reads counted as large, and those have a line for each shard.
