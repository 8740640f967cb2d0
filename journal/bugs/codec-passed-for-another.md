# A table forgot its kind of codec

**Found by** a model-run test of the known issues: `TrustDiskForgetsKindOfCodec`.

**How it showed.** After `trust-disk`, four of eight tables of texts admitted `int64`, and then refused their own codec.

**Cause.** Only the entries of JSON tables had copies on other shards.

**Fix.** `KindCheck` keeps the same two copies. After a repair it reads them first, and puts a later one back.

**Cost.** Opening such a table takes two more reads on the bundled store. It waits for a copy's shard only briefly, unless the cluster has been repaired.

**Test.** `EntryCopiesTest` for the copies. Only the program has the repair.
