# A pool handed a failed connection out again

Found by a model-run test of PostgreSQL. In `PoolReturnsSameConnection`, members on HikariCP never followed a promotion.

**Cause.** A failed connection was only closed, which returns it to the pool still open to the old primary.

**Fix.** It is aborted first, also when a start fails.

**Cost.** A new connection after each failure, as without a pool.

**Test.** `ConnectionTest.aConnectionThatFailedDoesNotComeBackFromAPool`, whose commit never returned without the fix. The program now meets the refusal of [a standby that cannot be asked](standby-without-fsync.md), so that test takes its place. I ran a copy that declares `standby_fsync` and is otherwise the same.
