# The view showed expired keys, and their header

This was a known limit. `leasehold.entries` showed a key until a member had removed it, and `bytes` began with the 20 bytes of its time to live.

**Fix.** The view leaves out keys that are due by the database's clock, and takes the header off. An existing view is replaced in the background once no report uses it, and keeps its grants.

**Cost.** A query that cut the header off by itself must stop doing so. Each query of the view reads the start of each value.

**Test.** `ExpiringValuesTest.theViewShowsNoHeaderAndNoExpiredKey` for every stored sample, and `theViewIsReplacedOnceNoReportUsesItAndKeepsItsGrants`. All failed without the fix.
