# A short statement timeout and a report stopped an upgrade

Found by a model-run test of PostgreSQL, before the release. In `UpgradeBesideReportCannotStart`, the user had a `statement_timeout` of 250 ms and a report was open. No new process could start, and after its attempt no process of 0.6.0 could either.

**Cause.** Every start calls `alter_rows`, which waits half a second for a table that has a change due. It caught only a lock timeout, so the statement timeout failed the start.

**Fix.** `alter_rows` also catches the cancellation, and answers that it must be asked again. The fix is in SQL because processes of 0.6.0 call that function too.

**Cost.** None.

**Test.** `TimeoutsTest.aStatementTimeoutBelowTheWaitForATableStopsNoUpgradeBesideAReport`. Without the fix the process never started.
