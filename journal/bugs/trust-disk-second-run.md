# `trust-disk` refused the second run that it had asked for

A model-run test of the servers confirmed J27 with `TrustDiskRefusesSecondRun`. A replica crashed as the order was sent. The next run said that the replicas "hold different histories", and advised giving up a folder, which might have been the one with the newest writes.

## Cause

The order raises a replica's term at once, and the command told histories apart by their terms. A history that has no entry holds nothing to lose.

## Fix

If the terms differ, the command asks for the terms of the last entries, and refuses only if those differ too.

The command also had a second kind of order, for a shard that has a leader but has missed a move. That began no history, so the shard got neither its [settings nor a jump of versions](../replication/facts-after-repairs.md). It now gets the same order as any other.

## Cost

For a missed move too, a replica that does not answer must afterwards start empty.

## Tests

`TrustDiskTest.anOrderThatReachedOnlyOneReplicaIsGivenAgain`. `oneOrderToEitherServerIsEnoughAndTheAbsentFolderIsKept` checks that two histories with entries are still refused, and `OldMapTest` the jump.
