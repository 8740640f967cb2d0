# A running member never reached a replaced shard

**Found by** a model-run test of the operator's tools, with `RunningMemberLosesReplacedShard`.

**Cause.** `Routes` kept a group as long as a new map shared one address with the last, and never gave it the new addresses. The coordinator itself knew them only after a restart.

**Fix.** A group tries the addresses of every map, and those of the [address book](../replication/following-replace.md). The coordinator hears of a replacement from the shard's leader.

**Cost.** A member adds a question of a few bytes to every fourth renewal. It is answered only if there is news.

**Test.** `ReplaceTest.anIdleMemberFindsAShardWhoseServersHaveAllBeenReplaced`, which failed with the book switched off. Its first form passed, since the successors were given
the same shard's old addresses.
