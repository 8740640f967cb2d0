# The retry of an applied restore heard "Nothing was changed"

**Found by** a model-run test of 04cc0f3c, before its release: `AppliedRestoreIsCalledUnused`. The table's history had been discarded in between.

**Cause.** The caller skipped its checks only if a record showed that the version was out of date.

**Fix.** It goes by the row's version, and by the id's receipt, since a retry may carry a newer version. Such a call reaches the owner with a version that no key has, so it can only get its first outcome, or false.

**Cost.** A restore under a caller's id looks for its receipt first.

**Test.** `HistoryTest.theRetryOfARestoreHasItsOutcomeOnceTheHistoryIsGone` failed without the fix.
