# `replace` left added partitions on the dead coordinator

**Found by** reading the code, and then by a model-run test of the servers, with `ReplaceSkipsAddedPartitions`.

**Cause.** The command asked for the partitions once, at its start. If no coordinator answered, it took those of the cluster file, and said `Done`.

**Fix.** It asks the lease group's leader, after that group has been switched, and has no fallback.

**Cost.** The command now waits for a leader before it edits the file. So the program passes by its branch for a refusal, and does not reach the partitions.

**Test.** `ReplaceCommandTest.anAddedPartitionIsReplacedThoughNoCoordinatorAnswersAtFirst` does reach them. With 0.6.0's command, the successor's replica of the added partition had not caught up.
