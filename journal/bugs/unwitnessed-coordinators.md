# Retired coordinators began again while no shard answered

**Found by** a model-run test of the servers, with `RetiredCoordinatorsBeginUnwitnessed`: with the only shard paused, replaced hosts came back empty and admitted a member. Another then read stale values of 40 keys.

**Cause.** Empty coordinators [asked the shards](retired-coordinators.md), but took silence for a first start.

**Fix.** They still elect a leader and are ready, since a new cluster's coordinators may start before its shards. But a lease group that has never had a member admits none until a shard's server
has answered, and for good if one names other coordinators. Meanwhile it does not tell the shards of itself, which would turn their address books to it.

Reading on showed a second harm. The rival's commit marks reached the real coordinators through the shards, and being of a later history they made those look rolled back at their next start.
A server now leaves out the marks of a coordinator's groups if they come with another coordinator's line.

**Cost.** The first member of a new or rebuilt coordinator cannot start while every shard's servers are down. It could not have made a call.

**What is left.** On PostgreSQL no server of the cluster outlives the coordinators' addresses. So [the database records](second-coordinator-on-postgres.md) which coordinator it serves.

**Test.** `ReplaceCommandTest.retiredCoordinatorsThatBeginWhileNoShardAnswersAdmitNobody`. Without the wait a member was admitted. With the rival's marks let through, the test timed out.
