# On PostgreSQL, a rebuilt coordinator kept a member of 0.8.0

**Found by** reading, as the limit of [the fix for shards](coordinator-forgets-timers.md). If such a member joined first, no timer ran until it left.

**Cause.** The coordinator hears of PostgreSQL's timers only from members. One that found them asked for the permit first, which is refused while an older member runs.

**Fix.** A member that has found timers in the store offers to run them at once. A coordinator that has logged timers renews no older member.

**Cost.** None. The older member is still admitted until then, and if the cluster has only history or events it stays.

**Test.** `RebuiltTimersTest`, with a process of 0.8.0, timed out without the fix.
