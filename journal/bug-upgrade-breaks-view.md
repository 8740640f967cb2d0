# The upgrade breaks views over `leasehold.entries`

**Open.** Found by a model-run test of the fixes to PostgreSQL. A user who was granted only a view over it got "permission denied for schema leasehold". It is new in 0.7.1.

**Cause.** The view's functions now call others by name, which needs the caller's right to the schema.

**A way, not tried.** Bind those calls when the functions are made.

**Test.** The program `UpgradeBreaksViewOverEntries`, which is expected to fail.
