# An outgoing coordinator ran only the founding partitions

**Found by** a model-run test of the servers, as `OutgoingCoordinatorLacksPartitions`. After `set-partitions`, a second coordinator restarted in the middle of a `replace`. The dead one was started empty, as the manual says. The added partitions still elected nobody, and 28 of 40 new keys could not be written.

**Cause.** An empty coordinator learns of added partitions from the lease group's log. `replace` changes that group first, so the outgoing server got that log no more.

**Fix.** An outgoing coordinator asks the listed ones for the map of the partitions, as commands do, and follows it as it would a logged one.

**Cost.** One more question at such a server's start.

**Test.** `OutgoingServerTest.anOutgoingCoordinatorRunsThePartitionsThatWereAdded` changes only the lease group, and starts the old server as a process. Without the fix its added partition never answers.
