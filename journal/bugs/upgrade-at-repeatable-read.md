# An upgrade ended a gateway if transactions were `repeatable read`

Found by a model-run test of PostgreSQL. In `UpgradeEndsGatewayAtRepeatableRead` one of four gateways exited with `column "owner" of relation "rows" already exists`.

**Cause.** `alter_rows` ran in a plain query, under a snapshot from before another process had added the columns.

**Fix.** It runs in a procedure that first sets `READ COMMITTED`, as every other call does.

**Cost.** None.

**Test.** `UpgradeTest.theTablesAreAlteredAtReadCommittedWhateverTheDefault` fails on 0.12.0.
