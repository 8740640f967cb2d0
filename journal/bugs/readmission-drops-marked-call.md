# A server that came back a week later was halted

Found by a model-run test of PostgreSQL, before the release. In `ReadmissionDropsMarkedCall`, a gateway ran on while PostgreSQL was stopped and came back 8 days later by its own clock. Nothing was lost, but the database was halted for having lost writes.

**Cause.** `open_2` deletes calls that are over 7 days old, except on the mark's lane. Since [a reconnect is an admission](../postgres/one-database.md), a running process calls it too, and named no lane. It deleted the calls that it then looked for.

**Fix.** Only a start deletes old calls, as in 0.6.0. A running process passes null for the lane, which matches no row.

**Cost.** None.

**Test.** `WholeDatabaseTest.aRunningProcessDeletesNoCallWhenItsServerComesBackAWeekLater`. Without the fix the old call was gone after the restart.
