# Emptying a damaged leader stopped a follower's copy

**Found by** a model-run test of the servers, with `RottenLeadersAdviceStopsShard`. A leader found its snapshot damaged while it filled an empty follower, handed over, and was started empty.
The follower gave up its copy from the sound new leader, and the shard stayed down until `trust-disk`.

**Cause.** A replica that is being filled counted the empty disks anew at every report. But the second disk was emptied after it had learnt all that it needed from it.

**Fix.** Once a replica has found a leader that it may follow, later losses of disks do not stop it. The other empty one waits until it has finished. [The design](../replication/votes-while-catching-up.md) has the proof.

The proof showed a second fault. A replica that had polled an empty majority kept that poll's term as its floor, and so could follow a deposed leader once a peer had data again. The floor now rises until most disks have data. No run has shown it.

**What is left.** If the follower restarts during that copy, most disks are empty for all that it can know. So the manual still says to wait before emptying a folder.

**Cost.** None.

**Test.** `RestartRuleTest.aCopyFromASoundLeaderGoesOnWhenAnotherReplicaIsEmptied` and `whatAnEmptyPeerHadNotToldRaisesTheFloorOnceItDoes`. Both failed without the fix.
