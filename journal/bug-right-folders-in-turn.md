# Bringing folders back in turn stops the coordinator

**Open.** Found by a model-run test of the fixes to the servers. After a start on empty folders, the servers returned to their own one by one. The coordinator refused its true folder as rolled back.

**Cause.** The empty coordinator had begun a later history, whose marks the others kept.

**A way, not tried.** The same as for [stranded keys](bug-wrong-folders-strand-keys.md).

**Test.** The program `RightFoldersInTurnStopCoordinator`, which is expected to fail.
