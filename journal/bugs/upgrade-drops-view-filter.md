# The upgrade dropped an operator's filter from `leasehold.entries`

A lead from a model-run test of the fixes to PostgreSQL. An operator had added a condition to the view, or set `security_invoker` or `security_barrier`. After the upgrade its readers saw every row.

**Cause.** Any view of five columns counted as the earlier release's. And `CREATE OR REPLACE VIEW` drops the options that it is not given.

**Fix.** The view is replaced only if its text is the earlier release's, and each replacement repeats its options.

**Cost.** A changed view goes on showing expired keys.

**Test.** `ReportsTest.anUpgradeKeepsAFilterThatAnOperatorHasPutInTheView` and `anUpgradeKeepsTheOptionsOfTheView` failed without the fix. They pass on PostgreSQL 15 too.
