# An import that lost its guard looked finished

**Found by** a model-run test of the servers, in `LostGuardEndsImportEarly`. After `trust-disk`, the rerun of an interrupted import wrote none of the remaining lines. No release had it.

**Cause.** Marks with no guard mean an import that has ended. The marks had copies, and the guard had none. The test of that loss always spared the guard's shard.

**Fix.** The guard has two copies, placed as the marks' are.

**Cost.** Two more writes at an import's start and at its end.

**Tests.** The program. `ImportOnceTest.anUnfinishedImportGoesOnAfterTheLossOfAShard` now loses each shard.
