# A coordinator that was rebuilt with a slow clock refused its own folders

**Found by** `RebuildWithSlowClockCannotRestart`. The coordinators are rebuilt a day behind while no shard runs. They serve, but elect nobody after their next restart.

**Cause.** The store grants the generation, but a clock still ordered coordinators in a second place. A new history is numbered by the clock, above every mark that is known, and the shards had the only marks.
Servers kept one mark for each group, the highest. So the predecessor's mark came back from the shards, and the new logs looked rolled back. By the code, the new coordinator also left no mark, so a true rollback of it looked no different.

| Option | Verdict |
|---|---|
| A rebuild begins only once the shards have answered | Any shard that is down may have the highest mark, so it would wait for all, and `begin` with it |
| Number a history by the cluster file's generation | The file may be old, which is why the store grants it |
| Add the granted generation to each mark | A new message and file format. A coordinator that restarts while it waits for a lost shard has none yet |
| **A mark for each history of a coordinator's group** | Chosen. Marks say whether a folder is an old copy of its own history. Which coordinator is the true one is the fence's question |

The formats are as they were: a group may now occur more than once in a list of marks, and earlier releases keep the highest. Each rebuild adds a line for each of the coordinator's groups.
A shard keeps one mark, since `trust-disk` numbers its histories above the registry and the marks.

**What it gives up.** Folders from before a rebuild used to be refused by the marks, if a shard was up. They now elect a leader, renew nothing, and exit at the first shard's answer, as they did when the shards started later.
A rebuild by 0.7.2 left no fence, so a coordinator that has yet to fence its shards still yields to the mark of a higher history. That is the one place where the clock's order counts, and it ends with the upgrade.

**Tests.** `BeginningTest.aRebuiltCoordinatorRestartsThoughItsPredecessorsClockWasFarAhead` failed without the fix. `ServerMemoryTest` and `MandateTest` have the two rules.
