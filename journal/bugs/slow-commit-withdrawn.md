# A slow commit with calls behind it never got more time

**Found by** a model-run test of the fixes of overload, as `SlowCommitWithQueueIsAlwaysCancelled`.

**How it showed.** A direct member's commit of 64 keys was cancelled at 4.5 s in every try, and its calls timed out after 40 s.

**Cause.** The [extra time](slow-commit-cancelled.md) was kept in the request. An owner withdraws a commit that holds up calls, and the next one began with 5 s. Also, a cancellation that took over 500 ms met the socket's timeout, which earned nothing.

**Fix.** In `Patience`, a withdrawn commit leaves its time to its lane, for twice that long. A timeout earns time as a cancellation does, since [a lost server is now left anyway](slow-primary-failover.md).

**Test.** Two cases of `PatienceTest`. The program pays all 70 in 17 s.

**Cost.** For that while, other commits of the process are cancelled later too.
