# A quick read showed a purge that the standby lacked

Found by a model-run test of PostgreSQL. In `UndurableFloorLosesWrite` two `putIfAbsent`s on one key both returned true.

**Cause.** An absent key has the version of the last purge. `read_old` checked that a row was durable, but not the row of `store` that holds this version. After a promotion that lost the purge, a write based on it fitted a row that another had written meanwhile.

**Fix.** `read_old` answers for an absent key only if that row is in the durable snapshot too. Processes of earlier releases call the same function.

**Cost.** For about 50 ms after a purge that dropped something, reads of absent keys wait for the standby.

**Test.** `DurabilityTest.aQuickReadGivesNoAbsentKeyTheVersionOfAPurgeThatMayNotBeDurable`. Without the fix the read was answered.
