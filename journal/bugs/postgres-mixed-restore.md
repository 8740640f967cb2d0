# A restore that mixed two times, or lacked its last indexes, was served

**Found by** a model-run test of the database.

- `OldDumpKeepsLaterTimers`: a dump of 0.8.0 was restored with `--clean` over an upgraded database. The later timers stayed, and one paid back gold that was never lent.
- `RestoreCutBeforeTimerIndexes`: a restore that stopped at the timers' indexes was served without them, and without the triggers that refuse a change by hand.

**Cause.** The check of a database was not extended with format 4. It looked at the six new tables only if the format was 4, took `rows_empty` for the last index that a restore makes, and gave triggers back to the five old tables alone.

**Fix.** Below format 4 those tables must be empty. A process builds any index of theirs that is missing, in the background, and all eleven tables get a missing trigger.

The first fix refused a dump that lacked such an index. A model-run test of it showed that a database which had lost one earlier went on serving, while every later backup of it was refused (`WholeDumpOfServedDatabaseIsRefused`). No answer depends on those indexes.

**Cost.** A few more look-ups at a start.

**Tests.** `WholeDatabaseTest`: `anOldDumpBesideTheHistoryOfALaterTimeIsRefusedEvenAsARestore`, `eachIndexOfHistoryFeedsOrTimersThatARestoreLacksIsBuiltAsItWas` and `everyTableGetsTheTriggerThatARestoreDidNotReach`.
