# The build of an index failed an operator's `ALTER TABLE`

Found by CI: `MaintenanceTest.callsThatWaitedForARewriteSeeWhatIsStored` failed once with "deadlock detected".

**Cause.** After an upgrade, a process runs `CREATE INDEX CONCURRENTLY` on `receipts`. That holds the table's `SHARE UPDATE EXCLUSIVE` lock while it waits for every older snapshot.
The operator's `ALTER TABLE` had such a snapshot, and waited for the table. PostgreSQL fails the session that first looks for a deadlock once there is one, and that can be the operator's. `ANALYZE` fared the same.

**Fix.** A second connection looks every 100 ms for a session that waits for the table, and cancels the build, which starts again later. So calls no longer queue behind that session for the rest of a long build either.

| Considered, not built | Why not |
|---|---|
| A short `deadlock_timeout` for the build | Only a superuser may set it, and a session looks only once |
| A short `lock_timeout` for the build | Any report would end it, after all its work |
| A plain `CREATE INDEX` | Commits would wait for all of it |

**Cost.** One more connection during a build. A build cannot end if maintenance of `receipts` comes more often than the build takes.

**What is left.** The operator can still lose if the process is dead or paused for that second, or cannot get the second connection.

**Test.** `MaintenanceTest.theBuildOfAnIndexGivesWayToAnOperatorWhomItWaitsFor`, whose two cases failed with the deadlock without the fix. The test that found it waited for only one of the two indexes, and now waits for both.
