# Bringing folders back in turn stopped the coordinator

**Found by** a model-run test of the fixes to the servers, with `RightFoldersInTurnStopCoordinator`. After a start on empty folders, the servers returned to their own one by one. The coordinator refused its true folder as rolled back.

**Cause.** The note held back only the shards. The empty coordinator began a later history, whose marks the others kept.

**Fix.** Coordinators add their generation to the note. If it names that generation and a shard, empty coordinators begin only once some server has shown a mark of the lease group. If every shard's server
has been tried, and those that answer have none, they refuse until they are restarted.

| Option | Verdict |
|---|---|
| Wait until a shard that has a log answers | The shard is the first to return in this very case, and the empty coordinator would then begin |
| With the note, never begin without `rebuild-coordinator` | Coordinators that lose their disks alone are promised to come back by themselves |
| Go by the shards' marks | A running member brings those to empty servers |

**Cost.** With the note, emptied coordinators are not ready until a shard's server answers. If the only one that does is empty too, they need a restart once the others are up, or a rebuild.

**What is left.** With no note the coordinator still begins, and its true folders then need `rebuild-coordinator`. No data is lost.

**Test.** `LostGroupTest.theNoteBesideTheClusterFileRemembersWhenEveryFolderIsEmpty`. It used to wait for the empty coordinator to be ready, and now requires that it refuses.

**Still open.** `EmptyStartDisownsTrueFolders` shows the case with no note. No fix was built: with every folder empty and no note, the servers [cannot tell](empty-folders.md) that they are not a new cluster.
