# A slow commit was cancelled at each try

**Found by** a model-run test of PostgreSQL. In `SlowCommitIsAlwaysCancelled`, 50 transactions on 64 keys with history share a commit that needs over 4.5 s of a busy database. All timed out after 40 s.

**Cause.** Every statement was cancelled after 4.5 s, and the same commit was sent again.

**Fix.** When the server confirms that it has cancelled a batch, each of its requests gets twice the time with its next try, up to 80 s. A server that says nothing earns no more time, so a lost one is left as soon as before.
A time that grows with the batch's size would have slowed every such failover, and still guessed the database's speed.

**Test.** `TimeoutsTest.aCommitThatTakesLongerThanTheUsualPatienceLands`. The program now pays all 50 in 11 s.

**Cost.** The cancelled tries are wasted.

This fix caused [a long wait after a failover](slow-primary-failover.md), and missed [commits that are withdrawn](slow-commit-withdrawn.md). Since those were mended, a silent server earns more time too.
