# An idle member asked only its first coordinators

**Found by** a model-run test of the operator's tools, with `MemberAsksOnlyFirstCoordinators`.

**Cause.** Only the lease keeper's calls went on while the member was idle, so only they followed the replicas' hints. `Routes`, `Expiry`, `GatewayStore` and `MemoryClient` each kept the layout of a lease.

**Fix.** The keeper and the engine share one [address book](../replication/following-replace.md), which the keeper refreshes. `MemoryClient.hasOwnedKeys` asks for the present partitions,
where it went by the cluster file or the first layout.

**Cost.** See [the replaced shard](member-loses-replaced-shard.md).

**Test.** `ReplaceTest.anIdleMemberFindsCoordinatorsThatHaveAllBeenReplaced`, which failed with the book switched off. So did seed 66 of the simulation.
