# The upgrade broke views over `leasehold.entries`

Found by a model-run test of the fixes to PostgreSQL. In `UpgradeBreaksViewOverEntries` a user who was granted only a view over it got "permission denied for schema leasehold".

**Cause.** The view's functions called others by name, which needs the caller's right to the schema.

**Fix.** The two SQL functions have bodies that are bound when they are made. `as_json` cannot, and runs as its owner with a fixed search path. That also mends values with a letter that `jsonb` cannot hold, on which 0.7.0 fails for such a user.

**Cost.** A report changes its user and search path once for each value that it reads as JSON.

**Test.** `ReportsTest.aViewOverTheViewNeedsNoRightToTheSchema`, whose two cases failed without the fix.
