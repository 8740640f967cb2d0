# A locked key made a member take its healthy shard for dead

**Found by** a model-run test of the core, as `LockedKeyStopsHealthyShard`.

**How it showed.** A dead shard's transaction had locked a key on another. After two tries of that key, the member held back all of its writes to the healthy shard.

**Cause.** It probed the shard with a read of the waiting call's own key, and that read waited for the lock.

**Fix.** A probe reads a key that nobody uses, through [one account of the shards](../overload/reach.md).

**Test.** `SpreadingOutageTest.callsOnALockedKeyDoNotMakeItsShardSeemDown`, which fails if the probe reads the call's key again. The program passed in four runs of four.

**Cost.** None.
