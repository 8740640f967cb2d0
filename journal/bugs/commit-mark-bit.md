# One bit in `commit-marks` stopped a sound shard

**Found by** a model-run test of the servers, with `CommitMarkBitStopsShard`.

**Cause.** The file was text with no checksum. A flipped digit raised a mark, servers keep the highest mark that they hear, and the shard's disks then looked rolled back.
`started-groups` and `partitions` had none either, and a flipped digit in the last deleted a partition's folder.

**Fix.** All three are written by `TextFile`, in format 2, which ends with a checksum. A damaged one stops its server at the start, before it has told anybody. A file of format 1 is read
as before and rewritten at once. `identity`, `group` and `shard-map` were already checked, but a byte that was not UTF-8 gave an error that named no file.

**Cost.** An earlier release refuses format 2. I looked for a checksum that its parser would skip, and found none for `partitions`. To go back, delete the three files: a server learns their content again.

**Tests.** `TextFileTest` tries every bit and every cut, and `PartitionsTest.aFlippedBitDeletesNoPartition` the deletion. They failed with the comparison taken out.
