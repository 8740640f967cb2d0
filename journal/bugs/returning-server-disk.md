# A server that had been away needed room for its history twice

**Found by** a model-run test of the servers. `ReturningServerFillsItsDisk` shows it. It exited with a full disk at each start, though it would have caught up on an empty folder.

**Cause.** The leader's snapshot is copied beside the replica's own, which goes only once the copy is whole.

**Fix.** The copy first compares its size with the free room. If it fits only in the place of the old data, `ShardReplica` stops the replica, renames and deletes its folder, and starts it again. That is the manual's step, so the restart rule covers it. Dropping the snapshot under a running JRaft node was rejected: another leader might have sent it entries to apply to the emptied state.

**Tests.** `SnapshotStoreTest`, for the decision; only the program covers the restart.

**Cost.** Such a replica counts as empty until it has caught up, so its outdated data is not there for `trust-disk`.
