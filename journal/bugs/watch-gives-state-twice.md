# A watch gave one state twice

It was a known limit, and a model-run test showed it as `WatchGivesStateTwice`. A callback hung on a watch's future, and a `get` of that future timed out. The state reached the callback, and the next wait too.

**Cause.** A wait had one flag, so giving up any of its stages gave up all of them.

**Fix.** `Audience` keeps the tree of stages. A state is received if any branch that nobody gave up is left, or if the caller takes it from the old future. The stage that `orTimeout` hangs on a future for its own timer does not count.
A function before a stage that was given up still runs, and does not count as having received the state: that is how `thenApply(f).get(timeout)` is meant to work.

**Cost.** A small object for each stage. A caller that hangs a callback beside a timed `get` now gets that state only in the callback.

**Test.** `GivenUpWaitTest.aStateThatACallbackHasReceivedDoesNotComeAgain` and `aStateThatWasTakenFromTheOldFutureDoesNotComeAgain`. Without the fix the state came again in both.
