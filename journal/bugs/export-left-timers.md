# A copied cluster lost its timers in silence

**Found by** a model-run test of a game that was built from the manual: `CopiedClusterLosesTimers`.

**How it showed.** After the manual's export and import, a mailed item was nowhere, an auction never closed, and a retried order was paid again. Nothing had warned.

**Cause.** An export holds only values, and neither the command nor the recipe said so.

**Fix.** `export` counts the timers of the keys that it writes. If there are any, it says so and exits with 3, unless it is given `--without-timers`. The recipe says what stays behind, and what to do first.
An export still carries no timers or receipts. Only a backup does, so a move from one kind of store to the other must wait for its timers to run.

**Test.** `TimersCommandTest.anExportSaysThatItLeavesTimersBehind`.

**Cost.** `export` reads all of the cluster's timers first, since the store does not list them by table.
