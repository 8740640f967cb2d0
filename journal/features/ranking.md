# Rank lives in a member's heap, on a mirror

**The problem.** In a model-run trial of 0.11.1, a leaderboard made of keys (4,096 buckets and 64 counts, changed by transactions) failed 38% of its calls at 5,000 updates a second.
A tree in the heap, filled by hand from a scan and a consumer, worked. But a million players took 25 s and 180 MB. Scans had no versions, two processes with one consumer's name each got half of the changes, and names stayed behind.

| Option | Verdict |
|---|---|
| Counts in each shard's index | No memory in members, and no lag. But an overlay hides base entries without knowing where they are, so a shard cannot count. Each rank would also ask every shard, which 0.1 ms rules out. Not built |
| A mirror that keeps each key's version, and drops older changes | Versions never go back, for 8 more bytes a key and a record of each deletion. Not built |
| **Take a place in the changes, read all rows, and apply the changes in order** | A key's last change is never older than its row, so it converges with no versions kept. It can go back while it loads, so a ranking answers only after that |

A mirror does not hold changes back for 50 ms as a consumer does, which would take half of the allowed lag. It polls all 16 parts every 30 ms.
`catchUp` first asks each part for an empty page, which waits for prepared transactions, and then reads to the end. Doing that in every poll would double the requests, so `lag` does not count an unfinished transaction.

The board is the counted tree that a shard's overlay uses. Its lock is taken for 32 updates at a time, whose searches [overlap](indexes.md#the-second-attempt).

## Figures

These are single runs of `lab indexes board --shards 4` on a quiet 32-core machine. The writers and the ranking share one JVM.

| | Measured | Target |
|---|---|---|
| A million players | Ready in 2.7 s and 56 MB | 3 s and 80 MB |
| Ten million | Ready in 29 s and 562 MB | |
| 100,000 durable updates a second on those | None failed; p99 23 ms | 100,000 |
| Rank meanwhile, asked once a millisecond | p50 0.07 ms, p99 0.96 ms | 0.1 ms |
| Lag meanwhile | p50 37 ms, p99 70 ms, at most 106 ms | Under 100 ms |
| Updates flat out | 230,000 a second, but **the lag grew to 17 s** | |
| Filling a board with ten million, flat out | 270,000 a second, before the changes were on. Valkey, with each batch synced on the primary and a replica: 86,000 | Twice Valkey's rate |

## Beside Valkey

These are single runs on a 32-core machine, with half of the updates going to a hundredth of the players. Valkey has one sorted set, and a primary and a replica sync each batch. Its run at ten million has never ended within its time limit. It filled that many at 86,000 a second.

| | Valkey, 2 million players | A ranking, 10 million, before | The same, with updates in batches |
|---|---|---|---|
| Durable updates a second, flat out | 86,000, and 88,000 when 100,000 were offered | 230,000 | 183,000 |
| Lag meanwhile | None | Grew to 17 s | p50 38 ms, p99 70 ms |
| Rank meanwhile | p50 0.11 ms, p99 27 ms | | p50 0.09 ms, p99 3.2 ms |
| CPU for an update | 25 µs | | 86 µs |
| Ready in | | 29 s and 562 MB | 22 s and 638 MB |

So it takes 2.1 times Valkey's updates and keeps up, for 3.5 times the CPU each. The last run's machine waited 216 s for its host's cores.
Its first phase, which offered 180,000 a second while keys were still getting their owners, reached only 107,000, with a p99 of 4 s and a lag of up to 186 ms. Why it took 638 MB is not known. A million took 50 MB with the same code on a busy machine.

## In the simulation

`--mirrors` runs the production `Follower` on a thread that takes turns with the simulation's, so a seed replays. Every update must be a committed version with its value, versions must rise after `loaded`, and `catchUp` must bring every commit that was decided before it.
Changes are kept for the whole run, so only `MirrorTest` covers a gap.

| Planted mistake | Caught by |
|---|---|
| The place in the changes is taken after the rows are read | Seed 46 |
| `catchUp` does not wait for prepared transactions | Seed 2 |

## What stands in the way

- One thread fetches, decodes and sorts in, so a ranking followed fewer than 230,000 updates a second. Its limit with batches is not known. The next pages could be fetched while these are applied.
- A rank adds up the counts of about a thousand branches and a hundred leaves, each a cache miss when asked so rarely. Counts in the parents' arrays would save those.
