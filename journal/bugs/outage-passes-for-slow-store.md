# A shard's outage passed for a slow store

**Found by** tracing, in the simulation, why writes that need only healthy shards [fail in an outage's first seconds](../shared-loans.md#transfers-while-one-of-two-shards-is-down).

**How it showed.** A key that was lent to a commit for the dead shard stayed lent for over 3 s, where it should come back after one. Transactions that waited for it held further keys.

**Cause.** A lender allows a borrower twice the store's slowest recent answer on top of that second. A healthy shard rejects a commit after waiting up to 2 s for a dead one, and that counted as such an answer.

**Fix.** Only claims, and commits that have landed, set the pace.

Four members made 500 calls a second on 400 keys, half of them transfers, and one of two shards died. In four seeds, so many calls failed that needed only the other, and no locked key:

| Threads at each member | Before | After |
|---|---|---|
| One for each call | 110 | 3 |
| Four | 152 to 175 | 4 |
| One | 179 | 28 |

**Test.** `SpreadingOutageTest.aKeyThatIsLentToAStuckCommitComesBackThoughAnotherHasBeenGivenUp`, which fails without the fix.

**Cost.** None that is known.
