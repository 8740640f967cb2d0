# An erased value stayed in pg_stats

Found by a model-run test of PostgreSQL. In `ErasedValueInStatistics` a query showed an erased address.

**Cause.** `ANALYZE` copies samples of every column into the catalog.

**Fix.** The columns `value`, `ledger` and `receipt` are sampled no more. That leaves the samples that a database already has, and an owner cannot delete those. Changing a column to its own type drops them, and reads no row. PostgreSQL refuses that while a view uses the column, and dropping the view would lose its grants, so the view is replaced by an empty one and put back in the same transaction. If a user's own view uses such a column directly, the old samples stay, and a warning says what to do.

**Cost.** None. No query of the store filters on those columns.

**Test.** `ReportsTest.statisticsHoldNoValueOrResultNotEvenFromBeforeAnUpgrade` failed for every stored sample without the fix. The test after it checks that no row is read and that grants stay.
