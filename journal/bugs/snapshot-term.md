# One bit in one snapshot lost writes on all three replicas

**Found by** a model-run test of the servers, with `SnapshotTermBitLosesWrites`.

**Cause.** `__raft_snapshot_meta` had no checksum. When its term differs from the log's at that index, JRaft drops the log. With a higher term that replica then had the
"newest" log, won the election, and had the other two drop theirs.

**Fix.** A snapshot's file `checksums` repeats the index, term and replicas, and covers the other files; see [the design](../replication/snapshot-storage.md). For a snapshot of an earlier release,
`FolderCheck` compares the term with the log's. It also refuses a log whose snapshot is missing, and a vote that is missing or older than the log, which used to be taken for term 0.

**Cost.** One more file in a snapshot, which earlier releases copy and ignore. A follower of an earlier release that crashed just between storing a copied snapshot and dropping a log
that conflicts with it is refused too, and must copy its peers again.

**Tests.** `SnapshotStoreTest.everyFlippedBitIsRefusedAtTheStart`, `StoredSampleTest.aSnapshotWhoseTermIsNotTheLogsIsRefused` and `DamagedFolderTest` failed with the checks taken out.
`DamagedDataFolderTest` flips, cuts and deletes each file of a real coordinator and of a real shard's server, in a group of three.
