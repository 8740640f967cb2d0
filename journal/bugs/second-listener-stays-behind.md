# The slower of two listeners on one watch missed the newest state

A model-run test of the core found it, with `SecondListenerStaysBehind`.

**Cause.** A watch gives each state once, to those who wait at that time.

**Fix.** A second `forEach` throws while the first still listens. A position for each listener would be a watch for each, which callers can open themselves. A `next` beside a listener still takes states from it.

**Test.** `QuietWatchTest.oneHasOneListenerAtATime`, which failed before.
