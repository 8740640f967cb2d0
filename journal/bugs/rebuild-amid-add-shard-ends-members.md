# A rebuild amid add-shard ends sound members

**Found by** a model-run test of the fix for `PausedMemberOutlivesAddedShard`, which caused it, as `RebuildAmidAddShardEndsMembers`. **Open.**

**How it showed.** The coordinator lost its disk within 0.5 s of a new shard's first move, and was rebuilt. Members that had never been paused ended for good, and blamed `trust-disk`. No data was lost.

**Cause.** A member hears of an added shard at its next renewal, and moves do not wait for that. A rebuilt coordinator does not know which shards were repaired, so `LeaseKeeper.told` takes each that is new to the member for repaired.

**Why the first fix stays.** Its bug gave a wrong answer in silence. This one is loud, needs the coordinator's loss in that half second, and ends with a restart.

**Not built.** The first move to a shard could wait until every lease has been renewed since the shard entered the map, or has ended.
