# A new shard of mixed releases admits nobody

**Found by** a model-run test of the servers. **Open,** and in 0.10.0 too.

**How it showed.** A new shard had one server of 0.11.0 and two of 0.10.0, and the newer led first. No member was admitted, while `status` said "healthy". On an emptied shard of such servers, `trust-disk` exits with 0, and the shard serves nothing until the last is upgraded.

**Cause.** `GroupLevel.lead` raises the level only to its own release's, and never to the replicas' common one. So the shard stays at the oldest level, which has no fence.

**Fix.** None was tried yet.

**Test.** `MixedNewShardAdmitsNobody` and `TrustDiskOnMixedShardNeverServes`, which are expected to fail.
