# `trust-disk` said "Done" of a shard that stayed down

Model-run tests found two cases. In `TrustDiskSaysDoneButStaysDown` one replica was dead, and an empty one was trusted before one that was behind. In `TrustDiskAfterReplaceNeverServes`, from the test of the operator's tools, two
hosts were replaced and the third disk was whole. Each time the command printed "Done", and no leader was elected.

## Cause

By the code, in the first the trusted empty replica reported an empty list of replicas, which the other took for its group. That one then saw a loss, and waited for an election that the dead replica had to join. In the second, the survivor
still asked the old addresses for votes, since only a leader can change the list. The command checked nothing afterwards.

## Fix

One order, `BeginHistory`, goes to all that answer. It carries the cluster file's list of replicas, and says who must vote. The command refuses if no majority answers, if a new address is silent, or if a replica runs that the file lacks. It prints "Done" once there is a leader
and every ordered replica has caught up. See [the design](../replication/trust-disk.md).

## Cost

One new message, at level 0.7. A server that is catching up does not obey the command of an earlier release.

## Tests

`TrustDiskTest`: `oneOrderToEitherServerIsEnoughAndTheAbsentFolderIsKept`, `theOneWholeDiskFillsTwoReplacements`, `aMinorityIsNotToldThatItIsDone` and `aReplicaThatTheFileLacksIsNotLeftOutWhileItRuns`. All failed with the old code.
