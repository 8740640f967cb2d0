# Earlier folders kept adding a shard that had been removed

A coordinator logs the addition of a shard, and its folders are set aside for a rebuild. Its successor adds that shard, and removes it again. Back on the first folders, the coordinator learns the newer map from the shards.

**Cause.** It kept its list of changes under the new map. So it planned a move to the removed shard, which the source rightly never began, and every later change waited behind that move.

**Fix.** Before each survey, the plan drops the addition of any group that its map shows as removed. A number is never used twice, so no such addition can be made. By reading, that also frees a plan that 0.9.0 has logged in that state.

`ReshapeTest.earlierFoldersDoNotAddAShardThatHasSinceBeenRemoved`, in the simulation, failed without it. It was not run on real processes.
