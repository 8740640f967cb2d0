# A watch that was polled with no wait stayed behind

A model-run test of the core found it, with `PolledWatchNeverReads`. After 100 calls of `next(Duration.ZERO)`, up to 44% of 200 watches had not given a new state.

**Cause.** The wait was over before the engine heard of it, so the engine found nobody waiting, and read nothing.

**Fix.** A wait that has begun asks for one read, even if it is given up. It costs at most one read that nobody uses.

**Test.** `QuietWatchTest.oneThatIsPolledWithNoWaitComesToTheNewestState`, which failed before.
