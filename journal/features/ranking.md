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

The board is the counted tree that a shard's overlay uses. Its lock is taken for each update alone.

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

Valkey's run ended at its time limit just after it was filled, so its updates and ranks were not timed at this size. The fill is thus the only comparison, and it flatters us: Valkey kept its order meanwhile, and we did not.

## What stands in the way

- One thread fetches, decodes and sorts in, so a ranking follows fewer than 230,000 updates a second. The next pages could be fetched while these are applied.
- A rank adds up the counts of about a thousand branches and a hundred leaves, each a cache miss when asked so rarely. Counts in the parents' arrays would save those.
