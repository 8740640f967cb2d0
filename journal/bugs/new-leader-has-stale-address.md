# An election can choose a leader that members cannot find

**Found by** reading, when [hand-overs](../replication/preferred-leaders.md#a-successor-that-callers-cannot-find) were mended. It is open.

In `NewLeaderHasStaleAddress` both followers restart under new addresses, and the leader is killed. A member with the JVM's default DNS cache could write again after 23 s, and one with a cache of 1 s after 0.8 s.

**Cause.** A leader is known by its name, and a library cannot pass by its JVM's cache.

**Not fixed.** No attempt was made. Keeping a restarted replica from standing would here leave no candidate.
