# A store that slows by degrees has calls refused

**Found by** the simulation's [slow store](../testing/simulation.md#a-slow-store). It is open, and two cases of `KnownOverloadIssuesTest` show it. These are failures of 2,500 calls in 10 s, on two seeds:

| The store's delay | Calls that failed |
|---|---|
| 1.2 s at once | 0, 0 |
| 0.3 s, and 1.2 s a second later | 0, 0 |
| Rising to 1.2 s over 6 s | 530, 397, not applied |
| 2.5 s at once, with transfers | 76, 75, unknown |

**Cause.** A delay that keeps rising is what a growing queue looks like, so the member lets fewer calls start. And until a slow store has answered once, a lender cannot tell it from one that its borrower has lost.

**Not fixed.** No further attempt was made. The first is how a member notices overload.

Since each shard has [its own window](../overload/closed-loop.md), the first case fails no call at 250 a second on two shards. Its cause is unchanged, and it still shows at 500.
