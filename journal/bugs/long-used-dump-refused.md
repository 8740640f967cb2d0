# A database that once came from a dump was refused

Found by a model-run test of the fixes to PostgreSQL. In `LongUsedDumpIsRefusedAtUpgrade` it had no receipts, and its server had just restarted. The advice to restore it again would have lost its later writes.

**Cause.** The check of old dumps saw only whether the database had been used since its server started.

**Fix.** A dump counts as used if the last server's name has the present number of the table `store`, and the calls were written by more than one transaction. Format 1 has no such name, so there a lane must be newer than its table's key.
The refusal now says first what to do for a database that has been in use.

| Considered, not built | Why not |
|---|---|
| The table's number alone | Two restores into new servers give the same numbers |
| The transactions alone | `pg_dump --inserts` gives each row its own |

**What is left.** A used dump of format 1 can still be asked for the comment, as after `pg_upgrade`.

**Test.** `WholeDatabaseTest.aDumpThatHasBeenServedIsStillKnownForThatAfterARestart`, whose two cases failed without the fix, and `aDumpWhoseTablesGotTheirFormerNumbersIsStillADump`.
