# A retry with a rounded time could run twice during an upgrade

This was a known limit. After an upgrade from 0.4.0, receipts were found by name only once [their index](../calls/receipts.md#a-name-runs-once) was built, which on PostgreSQL waits for any long report.

**Fix.** Until then, a look-up searches the primary key for that key and name within a second of the given time. That covers every rounding that a retry may have.

**Cost.** Meanwhile each look-up of a caller's id steps through two seconds of receipts.

**What is left.** The same name with an unrelated time, which is no true retry, is not recognised until the index is built. Nor does this change what an owner of 0.4.0 asks for.

**Test.** `MigrationTest.aRetryWithARoundedTimeFindsItsReceiptBeforeTheyAreIndexed` failed without the fix.
