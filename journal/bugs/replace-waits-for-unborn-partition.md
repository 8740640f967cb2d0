# `replace` waited for a partition that never had a leader

**Found by** a model-run test of the servers, with `ReplaceWaitsForUnbornPartition`. A coordinator died just after `set-partitions` had added a partition. `replace` and `set-partitions` both hung.

**Cause.** A first election needs every replica, and `replace` needs a leader. The survivors kept the list that they had started with.

**Fix.** Once a server's replica of the lease group has caught up, that group's servers are the peers with which its partitions start. A partition's replica that has not caught up, and was started with others, is
started again. That is what an operator's restart with the edited file would do, so Raft and the restart rule are unchanged, and a replica with a log still goes by its log.

**Cost.** A replica that is being filled when a coordinator is replaced begins its copy again.

**Test.** `AddedPartitionsTest.oneThatACoordinatorDiedOfBeginsWithItsSuccessor`.
