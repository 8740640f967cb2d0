# With slow commits and transfers, a move never ended

**Found by** a model-run test of the servers. `SlowCommitsStallAddShard` shows it. With syncs of 90 ms, `add-shard` did not finish its first step until the game stopped.

**Cause.** A seal was given up after a fixed 120 ms, and a prepared transaction needs two to four commits to finish. The next seal met others.

**Fix.** Each seal that runs out gives the next twice the time, up to 1.9 s, and the pause doubles too. The source's own commits are no measure, since the slow shard may be a transaction's home. At the limit the source logs why it waits.

**Tests.** `SlowCommitsTest`.

**Cost.** While another shard is down with a lock on a moving key, those keys are held for up to 1.9 s in each 6 s, and not for 120 ms in each 370.
