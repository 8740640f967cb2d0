# An entry's copies failed after an added shard, and on an old disk

**Found by** a model-run test of the servers. In `AddedShardLosesEntry` and `OldDiskOverwritesEntryCopies`, the unchanged build refused every update after `trust-disk`.

**Cause.** A member counted the shards only when it read the entry, so a cluster that grew from one had no copies. And any entry counted as newer than its copies, even one from an old disk.

**Fix.** The bundled store always has copies. A first attempt had members go on counting the shards, and failed its test: an idle member never hears of a new map. No line ever leaves an entry, so a copy that has all of its lines and more is a later one. It is put back over the entry, and is not overwritten.

Looking at the copies before a table opens would also check the first build against the later entry. But every opening would then need the copies' shards.

**Limits.** The first build after the repair, and a change that added no line, have [their own entry](older-entry-admits-first-build.md).
On one shard, a table has no copies until a member of 0.11.0 has opened it.

**Test.** `EntryCopiesTest` failed without the fix.
