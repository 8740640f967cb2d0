# Three old disks undid a growth

**Found by** a model-run test of the servers, as `ThreeOldDisksUndoGrowth`. It is in every release that has `grow`.

**How it showed.** A shard grew to six, and 600 was confirmed. After a power cut the first three servers came back on disks from before the growth, with the current file. They elected a leader alone and served 100. The promise bears three bad disks of six.

**Cause.** `RestartRule.takeSizeFromLogs` took the file's six for a growth that was yet to be made, once the three had answered. The simulation showed a second way: even with all six heard, a candidate counted only the votes of the list in its own log.

**Fix.** The shorter list counts only once four of the six have answered, and none has the longer. One of any four has a sound disk. And a candidate whose log lacks a growth that a peer's shows as committed needs the votes of the longer list too, so it cannot win.

| Option | Verdict |
|---|---|
| Ask the registry | It knows nothing after a rebuild, nor of the coordinator's own groups, and `grow` does not wait for it |
| Distrust a candidate for any longer list | A new server can hold a change that was never committed, and would stop the group |
| **Wait for a fourth answer** | Chosen. It needs no new message |

**Cost.** If `grow` has only edited the file, and all three servers then restart at once with it, they wait until one new server runs, or the file's line is put back. They cannot tell that from the loss. `GrowCommandTest`, `RestartRuleTest` and the simulation's `Growing` required that they serve alone, and now start one new server.

**Still open.** If all three cluster files have gone back too and no mark is left, the three know of nobody else. `UnseenServersTest` has that as expected to fail.

**Tests.** The program, two cases of `RestartRuleTest` and three of `UnseenServersTest.norDoTheyAfterAPowerCutThatLeavesNoMark` failed without the fix.
