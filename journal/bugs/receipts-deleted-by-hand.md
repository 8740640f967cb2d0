# Receipts could be deleted by hand

Found by a model-run test of PostgreSQL. In `ReceiptsDeletedByHand` a `DELETE` went through, and a retry paid twice.

**Cause.** Only `rows` had the trigger.

**Fix.** All five tables have it. A database of an earlier release gets them in the background, one table to a transaction, so that none is held while another is waited for.

**Cost.** Each of those five steps holds up calls for a quarter of a second at most, once.

**Test.** `WholeDatabaseTest.noTableOfAnyReleaseTakesAChangeByHand`, which failed for every stored sample without the fix.
