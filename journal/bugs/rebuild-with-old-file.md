# A coordinator rebuilt with an old file admitted nobody

**Found by** a model-run test of the fixes to the servers, with `RebuildWithOldFileAdmitsNobody`. The file's only shard had been removed. The coordinator learned the map, but admitted no member and logged no reason. 0.7.0 served.

**Cause.** A new coordinator waits to hear from a shard, and asked only those of its file.

**Fix.** It also asks the shards of the newest map that it has heard of. A leader that keeps a member waiting logs why. It costs nothing.

**Test.** `LostGroupTest.aCoordinatorThatIsRebuiltWithAFileOfRemovedShardsAdmitsMembers`.
