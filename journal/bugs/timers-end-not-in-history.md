# A restored auction had no timer

**Found by** a model-run test of a game that was built from the manual: `RestoredAuctionNeverCloses`.

**How it showed.** An auction was deleted by mistake, and its timer then refused or was cancelled. `restore` brought the auction back with no warning, and it never closed.

**Cause.** Both endings are refused writes to the owner, so history had no record of them.

**Fix.** Each is recorded as a procedure that left the value alone, named `leasehold.timer-refused` or `leasehold.timer-cancelled`. `restore` then objects as it does for any procedure that used timers.
A new `History.Kind` was rejected. It would change both stores' formats and the view in PostgreSQL, and break programs that switch over the kinds.

**Test.** `TimerEndsTest.aRestoreSaysThatItWouldNotBringBackATimer`.

**Cost.** One record for each such ending. A table's changes get one too, since a change has the same id as its record.
