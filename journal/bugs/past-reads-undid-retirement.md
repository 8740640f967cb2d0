# One look at history stopped the old build's writes after a rollback

**Found by** model-run tests of effects and of the operator's tools: `HistoryReadStopsWrites` and `RetireThroughFeedStopsOldBuild`.

**Cause.** `--retire` cleans only the present values. History, changes, events, receipts and timers keep the field, and so does a scan's page that the program holds. Reading them counted as a new read in part, which only a further retirement ended. A timer with the field set never ran.

**Fix.** Such bytes have a `PastSource`. It passes over a field that is retired and still held. For an event or a timer, no open table with that class may have the field in use.
The entry that a member already has proves nothing, since the field may have been allowed and set again. So the read first waits for the entry to be read anew, once for all that was fetched before (`Freshness`). A timer's runner does the same, and then runs the command itself.
Trusting the old entry and checking afterwards would be simpler, but a handler could store its copy in between.

**Cost.** Two reads of the entry for each batch or page that has the field. If the entry cannot be had within the timeout, or the thread may not wait, the read counts as one in part until the entry has come.
A timer loses the retired field, and `--save` does not have it.

**Test.** `DeployTableTest.afterTheManualsRollbackNoCallFails`, and `aRetiredFieldThatIsAllowedAgainIsGuardedAgain` for the other side.
