# `trust-disk` let the last good copy be overwritten

It was a [known limit](../replication/lost-majority.md), and a model-run test showed it on real processes with `TrustedDiskOverwritesSilentPeer`. The leader was silent, and the two others, one empty and one behind, were trusted. A running member went on showing a lost value, and the leader's folder was overwritten when it returned.

## Cause

With a peer silent, the command took the disk for whole: it did not ask about members, and began no new history.

## Fix

Every order now counts as a loss; [the design](../replication/trust-disk.md) has the reasons. No member may run, and a new history begins. A replica that has a log takes up no term of a later history without the order, from a request or from an answer. One that was only frozen exits when
it hears the new leader, and is refused at its next start. `status` is degraded while two histories answer.

## Cost

Members must be stopped even if the disk is whole, and the absent replica must be started empty. Each Raft message costs one more comparison of terms.

## Tests

`TrustDiskTest.oneOrderToEitherServerIsEnoughAndTheAbsentFolderIsKept`, which also goes back to the absent folder, and `noDiskIsTrustedWhileAMemberRuns`; `ReplicaGroupTest.aRunningReplicaThatAnOrderLeavesOutStopsAndKeepsItsTerm`; and `RestartRuleTest`. The first two failed with the old code; the others give the new order, and so cannot run on it.
