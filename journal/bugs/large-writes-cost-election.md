# Large writes on a slow link cost elections

**Found by** reading, when [the Raft library](../raft-library.md#still-open) was chosen. It is open.

In `LargeWritesCostElection` a shard's servers share 300 Mbit/s. Transactions of 15 MiB, one at a time, brought four new terms in about 10 s. Transactions of 240 KiB brought none.

**Cause.** A heartbeat waits on its connection behind the entries that were sent before it.

**Not fixed.** No attempt was made. It needs a second connection, or entries in pieces. A snapshot's copy has no limit on its rate either, but only one piece of 512 KiB is on its way at a time; that was not run.
