# A backup just after `remove-shard` called a current cluster file old

Found by the simulation, in seed 1079, once another change had shifted its random draws. It was not seen on real processes.

**Cause.** The message that tells the shards of a removal's end was lost. Their map still named the removed shard, with no keys, and `backup` demanded every shard that the map names.

**Fix.** A shard that the file has dropped is not needed if it has no keys and no held shard has sealed a range.

**Cost.** None.

**Test.** `WholeBackupTest.aFileMayHaveDroppedAShardOnceItHasNoKeys`. Without the fix that seed failed with "this cluster file lacks some".
