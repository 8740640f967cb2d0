# A shard's outage passed for a slow store

**Found by** tracing, in the simulation, why writes that need only healthy shards [fail in an outage's first seconds](../calls/shared-loans.md#transfers-while-one-of-two-shards-is-down).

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

**A second cause** is the order of a thread's writes. An unsent transaction made way only for a write that came after its shard was known to be down, and only if it waited for that shard itself.
Now it also does for those that were waiting by then, and while it waits behind another write. With one thread that leaves 7 of the 28. On 40 keys, 186 became 36: 6% of the first half second's calls, and 1% or less after it.
`aTransferThatWasWaitingWhenItsShardWentDownMakesWayForItsThreadsNextWrite` fails without that.

**Left open.** A transaction that has been sent may still run until its deadline. Its thread's next write on one of its keys must wait that long, and fails if it began just after it. `aWriteBehindItsThreadsTransferToAShardThatHasJustDied` shows it.

**Cost.** More transactions fail after 2 s of silence that would have succeeded had the shard come back within their timeouts.
