# A start deleted calls that running members looked for

Found by a model-run test of PostgreSQL. In `StartDropsRunningMembersCall` the server came back 8 days later by its own clock. A third member started, and the two that ran then halted a database that had lost nothing.

**Cause.** A start deleted calls that were a week old by the database's clock. A process looks for a call for a day by its own.

**Fix.** A call is deleted only if the starting process's clock agrees, as receipts are. That is now a procedure of its own, so starts of earlier releases delete nothing. It still takes only two wrong clocks, the database's and the starter's.
Never deleting would need no clock, but the table would grow with each start for ever.

**Cost.** One more call at a start.

**Test.** `WholeDatabaseTest.aStartDeletesNoCallThatOnlyTheDatabasesClockTakesForOld` failed without the fix.
