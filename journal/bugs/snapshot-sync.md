# A failed sync or rename of a copied snapshot was ignored

**Found by** a model-run test of the servers, with `FailedSyncOfSnapshotIgnored`. Every sync of the copy failed, and the follower dropped its log and was ready.
The same test read of the rename in JRaft's code, without showing it: the old snapshot would be opened, and the log cut at the new one's index.

**Cause.** JRaft closes both a copied file and the finished copy "quietly".

**Fix.** [The new storage](../replication/snapshot-storage.md) syncs each file through the descriptor that wrote it, then the folders, and renames last. Any failure stops the server, with its last snapshot whole.

**Cost.** None.

**Tests.** `SnapshotStoreTest.aFailedSyncOfACopyStopsTheFollower` and `aFailedSyncOfItsOwnSnapshotLeavesTheLastOne` failed with the syncs taken out. `aFailedRenameOfACopyStopsTheFollowerAndOpensNothing`
was not run against JRaft's storage.
