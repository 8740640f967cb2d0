# `status` was healthy while a follower got no writes

**Found by** a model's reading of the command, and shown by the test below.

**Cause.** A replica that has once caught up calls itself a follower, and answers on another port than Raft's. With its Raft port cut, `status` exited with 0, though the next failure would stop the group.

**Fix.** `status` asks each follower who leads, with the probe that members use, so earlier releases answer too. One that knows of no leader for 3 s is named, and the cluster is degraded.
Comparing applied indexes would have missed it in an idle group.

**Cost.** One more message to each follower, and 3 s when one is cut off.

**Test.** `FailingClusterTest.aFollowerWhoseRaftLinkIsCutIsNotHealthy`, which times out without the fix.
