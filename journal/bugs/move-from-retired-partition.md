# A retired partition could move its keys to a rebuilt one

**Found by** a model's reading (J16), as the limit of [an earlier fix](rebuilt-partition-takes-old-map.md). It was not shown on real processes.

**Cause.** The target of a move knew its source only by the version of its map, and versions begin again at a rebuild. An old partition that was left running in a move could so give a rebuilt one its owners, and a map that the new lease group never made.

**Fix.** A partition opens a move with `BeginUnder`, which names its generation, and the target tells any other to wait. The logged step is the same.

Checking the roster that comes with the last page needs no new message. But a source may have no roster yet, and would then be refused for good after its seal.

**Cost.** A move of partitions waits until both servers' replicas of the lease group know their generation. A source of an earlier release names none, and is taken as before.

**Test.** `DirectoryRoleTest.aRebuiltPartitionOpensNoMoveFromARetiredOneWithTheSameMap` failed without the check.
