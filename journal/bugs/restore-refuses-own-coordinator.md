# A restored PostgreSQL refused the cluster's only coordinator

Found by a model-run test of the fixes to PostgreSQL, and never released. In `RestoreRefusesOwnCoordinator`, the coordinators began again from empty folders after a backup, and were later all replaced.
After a restore by the manual, no process could start.

**Cause.** [The note of the coordinator](second-coordinator-on-postgres.md) is restored with the data. It had missed both changes, so the present coordinator looked like a rival.

**Fix.** `after_restore` adds a word to the note. The first coordinator of that generation that has a mark then takes its place. Emptying the note would have let in retired hosts that came back empty.

**Cost.** None.

**Test.** `OneCoordinatorTest.aRestoreTakesTheFirstCoordinatorThatRemembersAStore` failed without the fix.
