# Transfers with a replaced shard failed until the other restarted

**Found by** a model-run test of the operator's tools, with `ShardLosesReplacedPeer`.

**Cause.** `PeerGroups` knew only the cluster file of the server's start.

**Fix.** Each leader of a shard or partition keeps its server's [address book](../replication/following-replace.md) up to date, and its calls go by that.

**Cost.** Each second, two small messages from every leader to each coordinator, and one from the lease group's leader to every replica.

**Tests.** `ReplaceTest.aShardFindsAPeerWhoseServersHaveAllBeenReplaced` and `aShardThatWasCutOffWhileTheCoordinatorsWereReplacedIsToldOfThem`. Both failed with the book switched off.
