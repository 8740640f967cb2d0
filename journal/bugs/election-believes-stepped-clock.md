# A new leader believed a step of the clocks at once

**Found by** a model-run test of the fix for `FastClockFreesName`, as `ElectionBelievesSteppedClock`.

**How it showed.** A shard's clocks and one caller's stepped a day ahead, and the leader was killed. Its successor dropped a receipt early, and a deposit ran again under its name. It showed in 4 of 7 runs; the misses are unexplained.

**Cause.** `RetentionClock` took the wall clock's lead at its first reading, and only a leader reads it.

**Fix.** It takes the lead when the process starts.

**Cost.** A replica whose clock was behind at its start keeps receipts for one more retention when it first leads.

**Test.** `RetentionClockTest.aFollowerThatFirstReadsItAfterAStepDoesNotBelieveThat`, which always fails without the fix. It takes the place of the program, which passed once afterwards, but missed the bug in three runs of seven.
