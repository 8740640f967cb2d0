# `replace` refused two cases that it is for

**Found by** a model-run test of the fixes to `replace`, with `ReplaceCannotRescueLostMajority` and `HalfReplacedCoordinatorIsStuck`. Both came from its new check of the live group.

| Case | Cause | Fix |
|---|---|---|
| Two of a shard's three hosts are gone. The manual says to run `replace` for each and then `trust-disk`, but the command waited an hour for a leader before it edited the file | Two fixes were made side by side. The one to `trust-disk` relied on the edit, and its test edited the file itself. `TrustDiskAfterReplaceNeverServes` took a refusal for a pass | The file is edited with no leader if the old server is silent, and some but no majority of the listed servers have data. Every switch is still checked once a leader exists |
| A coordinator's successor died after the lease group had taken it, and before the partitions had. No file then satisfied both | Every group had to be exactly as the file said | A partition may differ in the very place that is being replaced, if the server there is silent. One that answers may be a later replacement, which must not be undone |

The same test showed with `RottenLeadersAdviceStopsShard` that a damaged leader's advice, taken while a follower is still being filled, leaves the shard with no leader until `trust-disk`. The message and the manual now say to wait. The follower [now finishes its copy](emptied-leader-stops-copy.md).

**Test.** `ReplaceCommandTest.aGroupThatHasLostMostOfItsHostsIsRescuedAsTheManualSays` and `aSuccessorThatDiedHalfWayCanBeReplacedInTurn`. Both failed before the fix.
