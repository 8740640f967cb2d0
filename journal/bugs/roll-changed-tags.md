# During the roll, the two releases gave one value different ETags

**Found by** a model-run test of HTTP's fixes (`RollRefusesSoundIfMatch`). A client that read through 0.12.0 and wrote through this release got 412 for any value with a map or a set.

**Cause.** The fix of `StaleIfMatchUndoesReordering` made a tag count the order of insertion, at any level.

**Fix.** Until the cluster is at level 0.13, a tag is that of 0.12.0.

**Cost.** That bug stays until then. A tag that was read just before the level rises can get one 412.

**Test.** `FormsTest.untilAnUpgradeHasEndedATagIsThatOfTheLastRelease`, which needs the new parameter to compile.
