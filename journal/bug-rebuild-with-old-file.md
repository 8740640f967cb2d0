# A coordinator rebuilt with an old file admits nobody

**Open.** Found by a model-run test of the fixes to the servers. The file's only shard had been removed. The coordinator learned the map, but admitted no member and logged no reason. 0.7.0 served.

**Cause.** A new coordinator now waits to hear from a shard, and no shard of its file is left.

**A way, not tried.** Count the shards of the map that it has learned.

**Test.** The program `RebuildWithOldFileAdmitsNobody`, which is expected to fail.
