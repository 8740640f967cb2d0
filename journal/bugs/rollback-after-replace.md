# A rollback went unseen once the coordinators had been replaced

**Found by** a model-run test of the servers, with `RollbackUnseenAfterReplace`: a shard's disk was set back by 15 s, and it served the older value.

**Cause.** `ServerMemory` sent a running shard's commit marks to the coordinators of the file that it had started with. Once all of those were gone, nobody heard them.

**Fix.** It goes by the server's [address book](../replication/following-replace.md), both for whom it tells and for whose answers it counts. Its requests name their group, so a shard
at an old coordinator's address does not count as one.

**Cost.** None beyond the book's.

**Test.** `ReplaceCommandTest.aRunningShardTellsCoordinatorsThatHaveAllBeenReplacedHowFarItHasCommitted`, which timed out with the book switched off. Its first form made one write,
and passed without the fix, since coordinators also fetch the marks after each of their elections. It now makes five.
