# A restore that ended before its indexes was admitted

Found by a model-run test of the clients. In `RestoreCutBeforeIndexesPaysTwice` a restore ended after the primary keys. The copy was served, and while `receipts_name` was being built a retry with a rounded time paid again.

**Cause.** Admission looked only for primary keys, and a look-up without that index found only an exact time.

**Fix.** [Such a retry is now found](rounded-retry-before-index.md) without the index. And a dump that has not been used is refused if it lacks `rows_empty`, which every release has and a restore makes last.
A missing `receipts_name` cannot be the sign, since an upgrade builds it in the background. So a parallel restore that lacks only that one is admitted, and until it is built a used name with an unrelated time can run again.

**Cost.** None.

**Test.** `WholeDatabaseTest.aRestoreThatHasNotReachedItsLastIndexIsRefused` failed without the fix, for every stored sample.
