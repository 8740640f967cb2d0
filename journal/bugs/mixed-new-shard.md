# A new shard of mixed releases admitted nobody

**Found by** a model-run test of the servers. It is in 0.10.0 and 0.11.0.

**How it showed.** A new shard had one server of 0.11.0 and two of 0.10.0, and the newer led first. No member was admitted, while `status` said "healthy". On an emptied shard of such servers, `trust-disk` exited with 0, and the shard served nothing until the last was upgraded.

**Cause.** `GroupLevel.lead` raised the level only to its own release's, and never to the replicas' common one. So the shard stayed at the oldest level, which has no fence.

**Fix.** The leader logs the lowest of its replicas' levels whenever that is above the group's. A replica that it has not met counts as the oldest. A leader of that lowest release would have logged the same entry, so every replica can apply it.

**Cost.** None on calls. In a group of three releases, a server can no longer go back below the oldest of them. A leader of an earlier release still behaves as before.

**Test.** `GroupLevelTest.aMixedGroupRisesToWhatAllOfItsReplicasCanRead`, `MixedNewShardAdmitsNobody` and `TrustDiskOnMixedShardNeverServes`.
