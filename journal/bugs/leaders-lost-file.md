# A file that the leader had lost stopped its followers

**Found by** a model-run test of the servers, with `LeadersLostFileStopsFollowers`. The sound follower exited at each start, and the damaged leader led on.

**Cause.** JRaft's leader answers a failed read with EIO, and its follower takes EIO from a copy for a failure of its own disk.

**Fix.** In [the new storage](../replication/snapshot-storage.md) only a failure to write stops a follower. A leader that cannot read its snapshot hands over and exits. It never answers EIO, so a follower
of an earlier release survives too.

**Cost.** None. A new follower of an old, damaged leader asks again and again, and logs which server fails it.

**Tests.** `SnapshotStoreTest.aLeaderSendsNoPieceOfADamagedSnapshot`, which failed without the leader's check, and `aLeadersFailureToReadIsNotTheFollowers`.
