# Versions repeated after a restore of PostgreSQL

**Found by** a model-run test of the database (`RestoreRepeatsFeedOrder`). After the runbook's restore, a receiver that keeps each key's highest `order()` dropped all five new purchases,
and `put --if-version` with a version from before the restore overwrote a newer value.

**Cause.** `after_restore` left the versions as the backup had them, so new writes got those of the lost ones.

**Fix.** It raises every row's version, and that of absent keys, to the horizon in microseconds. The horizon is the time of that call. A process already refuses a restore whose horizon is
before the cluster's last recorded call, so a clock that is behind cannot lower it.

| Option | Why not |
|---|---|
| Add a jump to each version, as the bundled store did | A chain of restores adds up the jumps, and a return to the first backup then goes back. That was `OlderBackupLowersFeedOrder` |
| Store a floor, and take the greater of it and the row's version | It rewrites no row. But the rule would stand in commits, loads, reads, scans, history and the view, and every call would pay for it |
| Raise them only in `after_restore` | A backup brings its own procedures. One of 0.9.1 would raise nothing, and that is the backup that an upgrade begins with |
| Raise them when the procedures are replaced | That is one statement under a process's timeout, which a large table never meets |

So one function raises 2,000 rows and notes its place. `after_restore` calls it to the end. A process that is admitted to a restored database does too, a step to a call, and finds nothing left to do
unless the backup is an earlier release's. It knows a restore by the anchor's lineage, or by the word `restored` in the coordinator's note.
A backup from before 0.7.1 under a rebuilt coordinator has neither, and the runbook repeats `after_restore` for it.

**Cost.** A restore rewrites each row once. A version then has 16 digits, which a double still holds exactly. Each admission makes one more call.

**Tests.** `RestoreTest.aKeysHistoryGoesOnAboveAllThatEarlierRestoresLost` and `RestoredVersionsTest`. `DurabilityTest` wrote version 2 after a restore, which was the bug; it now writes the one after its claim's.
