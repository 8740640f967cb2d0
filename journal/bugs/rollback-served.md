# A rollback was served beside a member that had seen more

**Found by** a model-run test of the limits that the documents stated. In `ShardRollbackIsServed` a shard lost its last second, and in `ClusterRollbackIsServed` every server lost ten. The running writer then read 100 after its
acknowledged 1000. In `CoordinatorRollbackGivesTwoOwners` the coordinators forgot a grant while the shard was paused, and a key had two owners for good.

**Cause.** Only servers held commit marks. They had not heard yet, had been rolled back too, or were silent.

**Fix.** [Members, gateways and shards are witnesses](../replication/witnesses.md) of each group that has answered them.

**Cost.** A call to a server and its answer each grow by about 20 bytes, and a renewal by as much for each group. Each election logs one more entry. A group whose replicas have all restarted, and a new shard, wait a second longer.
The effect on speed was not measured. It needs level 0.7.1 at both ends, and in the group.

**Tests.** `WitnessedLossTest` and `ReignsTest`. With no marks kept, eight of the first's nine cases failed; the ninth is that of a sound group. The three programs passed three times each, and their controls once.
Two short audits, one an upgrade from 0.7.0, halted no group. In one a deposed leader was shown its successor's mark, and merely stepped down.
