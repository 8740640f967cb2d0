# A leader's rotten table was copied to a follower

**Known** as a limit, and shown by a model-run test of the servers with `RottenTableSpreads`. One bad disk stopped two replicas of three.

**Cause.** RocksDB checks a block only when it reads it, and JRaft copied the files as they were, over the follower's own snapshot.

**Fix.** The leader checks every block before it sends the first, and the follower again before it keeps the copy. A leader that finds damage hands over, and exits naming the file.
[The design](../replication/snapshot-storage.md) has the options and the cost.

**Tests.** `CheckpointCheckTest` flips a bit in each byte of a table: each is found, or changes no record. It failed without the check, as did `SnapshotStoreTest.aLeaderSendsNoPieceOfADamagedSnapshot`
and `aFollowerKeepsNoCopyThatArrivedDamaged`. `DamagedFolderTest.aLeaderWhoseSnapshotIsDamagedMakesWayAndStopsAlone` runs it in a group of three.
