# An old dump without its rows was served

Found by a model-run test of PostgreSQL. In `OldDumpWithoutRowsIsServed` a database of 0.6.0 was moved by a dump that lacked the data of `rows`. The copy was served, and the original was then refused.

**Cause.** Tables from before 0.7.0 have [no row that proves them whole](half-restored-database.md), and an empty table was taken for an unused one.

**Fix.** An empty `rows` or `receipts` of such a release is refused if a dump made the tables, and no process has used them since this server started. A dump creates `rows` before `store`, and a process does the reverse, so their object ids tell.
A comment on the table declares that it is rightly empty. Refusing every empty table would have stopped each plain upgrade of a game that uses no request ids.

**Cost.** One statement by hand, once, when such a game is upgraded in a database that came from a dump and has not been used since its server started. Data that is loaded into a schema which a process made is not noticed.

**Test.** `WholeDatabaseTest.anEmptyTableInAnEarlierReleasesDumpIsRefusedUntilItIsDeclared`, whose four cases failed without the fix, and two tests of empty tables that must pass.
