# A second `trust-disk` let the last copy be overwritten

A model-run test of the operator's tools found it with `SecondTrustDiskOverwritesLastCopy`, before [the new order](../replication/trust-disk.md) was released. The host of the one whole disk froze just after its order.
The second run went on with two empty replicas, and said that the absent folder was safe. When the host thawed it followed the new leader, and its folder had 0 of 200 keys.

## Cause

Until it knew a leader, a replica with an order entered any later history, and not only the one that was ordered.

## Fix

`RestartRule` keeps the order's term. A replica with a log is left out of every history that is later than both that and its stored term. The stored term covers an order that the commit marks have raised.

## Cost

No speed, and no format. Replicas that the marks raise unequally now wait instead of electing; that needs a wrong clock.

## Tests

`RestartRuleTest.anOrderAdmitsAReplicaToItsOwnHistoryAndToNoLaterOne`, for a running and a restarted replica, and `anOrderThatTheMarksHaveRaisedAdmitsAReplicaToThatHistory`. All three cases failed without the fix.

The same review found that `ReplicaGroupTest.aReplacementLeavesNoTraceInLaterUnanimousElections` had become weaker: the new order resets the list whose trace it looks for. It now first has a unanimous election without any order,
with one replica behind and one empty. With the start-up list put back among the voters, it failed there.
With the fix the program passed three times in a row.
