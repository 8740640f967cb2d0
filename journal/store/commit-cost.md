# What a commit costs a shard

## The problem

[One shard made 131,000 commits a second](../speed/read-tail.md#where-the-limits-lie), so two were full at 2,000,000 calls. A profile of that leader's role thread under `tidewater` gave:

| Share | |
|---|---|
| 25% | Cache misses in three tables: the heads, the rows in memory and the write buffer |
| 16% | The rest of applying a commit, and its answer |
| 10% | Reads of rows |
| 9% | Look-ups of receipts, though only one write in 20 has one |
| 11% | Sending the round, in a turn of the Raft actor |
| 10% | Decoding requests, and encoding them again for the log |
| 17% | The members' sockets and the selector |

## The roofline

A commit needs its head and a place for its bytes: two slots and two records. We reckoned 0.1 µs for those misses if they overlap, 0.2 for decoding, encoding and the answer, and 0.6 for the sockets'
share of a round of 250 commits. That is about 1 µs on the leader, and 0.3 on a follower.

## How it was measured

Everything ran on 6 virtual cores of a machine with a load average of 30 to 70, whose disk others used. So times are perhaps twice a quiet machine's, and only differences count. A throw-away build switched
each change in turn within one run: every 4,000 requests in `ShardBench`, and every 250 ms under `StoreLoad`, where each thread's CPU came from `schedstat`. `StoreLoad` got receipts for this.

At a fixed rate the leader's CPU hides most of a gain, since a quicker thread takes more turns, and each turn pays for its sockets. So the last word is a closed loop's capacity.

## Each change alone

| | `ShardBench`, µs for a patch: leader, follower | `StoreLoad` at 90,000 a second, µs: leader, both followers | Its median commit and read, ms |
|---|---|---|---|
| Before | 3.43, 2.93 | 9.9, 6.9 | 7.2, 2.8 |
| `Lookahead` loads an entry's heads and places first | 2.70, 2.21 | 9.5, 5.3 | 5.3, 1.7 |
| The storage's worker keeps the rows in memory | 2.54, 2.06 | 9.5, 5.1 | 5.3, 1.8 |
| Those two | 1.72, 1.28 | | |
| The index of names is asked before the archive | | 9.6, 7.0 | 6.9, 2.4 |
| Raft's thread sends a round of 8 KiB or more | | 9.7, 7.0 | 7.3, 2.4 |
| **All four** | | 8.3, 3.3 | 4.0, 1.1 |

- **The worker.** A write goes only to the buffer, and reaches the rows in memory as that is drained. So a row that is written often is kept once for each buffer, and those tables grow on another thread. Reads pay
  for it, since they must ask the buffer first and take a lock: 4.1 to 4.9 µs in `ShardBench`, against 3.6 to 4.3 in earlier runs. Looking ahead for a turn's reads wins 5 to 10% back, in each of 12 pairs.
  Of 600,000 reads, two waited over 0.5 ms for a lock or for memory.
- **The names.** An index that covers every receipt and lacks the name proves that there is no receipt, which saves one of two reads of RocksDB. Until the index has been built, both are made.
- **The round.** It only moves work, and adds a wake-up. With the other three on, it took the leader from 9.2 to 8.8 µs, and the Raft threads from 5.9 to 6.9. It stays because the leader is the limit.

## All together

One shard, a million rows, 3,000 commits under way and 15,000 reads a second, in three alternating runs:

| | Before | After |
|---|---|---|
| Commits a second | 130,000, 188,000, 156,000 | 209,000, 247,000, 235,000 |
| The leader's thread, µs for each | 6.7, 5.0, 5.9 | 4.0, 3.7, 3.8 |
| Both followers' | 7.1, 5.6, 6.3 | 3.0, 2.7, 2.9 |
| All threads but the compilers | 20.8, 14.8, 16.9 | 13.4, 11.0, 12.0 |

**The aim was half, and only the followers reached it.** The leader is at two thirds, and the whole at 0.7. At 120,000 a second the leader's thread now spends 31% on applying, 21% on writing to sockets,
15% on reads, 15% on taking requests in and 10% on receipts. Commits that span shards showed no peak of their own.

## What lost

| Option | Outcome |
|---|---|
| Look ahead in all three tables, on the role's thread (5aa80be) | 2.65 and 2.09 µs, against 3.70 and 3.06. The loads still took 38% of a follower's time |
| One table for heads, rows and the buffer | Not built. They end at different times: a buffer is frozen, rows are dropped by parts, and the age of a dropped head decides how long a read waits |
| A buffer that only appends, with no index | Not built. A row that had left memory could not be found until it was drained, and a hot row would no longer replace itself |
| A row and its patch in adjacent slots | No gain that could be seen |
| The worker looks ahead too | A drain took 1.3 s against 1.5, which is 1% of the servers' CPU |
| `-XX:FreqInlineSize=340`, which undoes [the library's padding](../speed/compilation.md) in a server | 5 to 13% in `ShardBench`, side by side, where equal builds differed by as much |
| Rounds 1.5 or 2 ms apart, or none overlapping for 4 ms | 3 to 7% of all CPU, and the same median. Too little to tell from the noise |
| Answering reads in the middle of an entry | Not built. A round of 200 commits is now applied in under 0.4 ms |

Those without a hash were switches in the throw-away build.

We had expected the misses to overlap tenfold. Looking ahead by 8 keys gained nearly as much as by 128, and each page still cost about 75 ns. That fits a virtual machine whose host maps it in small pages, so that
the few page walkers are the limit; it has no counters that could confirm it. So fewer tables counted for as much as the overlap.

## Why four shards had worse tails

The run on 32 cores was not repeated, so this is not settled. Smaller runs logged each background task, and compared the commits that fell in it with the rest.

| Suspect | Finding |
|---|---|
| A shard's fixed cost | **The likeliest.** Two shards at 60,000 commits a second took 2.5 cores, which is 42 µs for each commit against 12 in a full shard. Most is rounds, which four shards double. They filled the 6 cores, and p99 went from 17 to 65 ms |
| The compilers | Each server compiles for itself, on half the traffic. Between 25 and 50 s into the load, twelve servers' compilers took 1.6 cores, and six servers' 0.14. The starved cores made that worse |
| Syncs on one disk | Twelve writers that each sync every millisecond had a p99 of 0.8 to 1.4 ms, and six 0.6 to 0.7. The median was the same. While others used the disk it was 0.9 ms against 0.6 |
| Filling new log files | A shard's replicas all do so at the same moment, until the log has reached its full size, which takes four shards twice as long. With two shards it met 5% of the commits, and raised their median from 2.4 to 4.0 ms |
| Draining and flushing a buffer | The commits' p99 was 10 to 19 ms during a drain, and 6 to 8 otherwise. None ran in the runs with two and four shards, so it does not explain those |
| The collector | Its pauses met under 1% of the commits |

We tried to pace the filling, in turn within two runs. Over the 250 ms from a fill's start, the commits' p90 was 4.0 and 4.6 ms as it is, 3.6 and 4.4 with pauses of 10 ms, and 3.9 and 4.8 with steps of 128 KiB.
So nothing was changed.

Stalls of about 100 ms looked like a timer of Raft's. In the run that timed the syncs, all three replicas were inside one during the longest stalls, so they were the shared disk's.
