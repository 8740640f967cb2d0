# What a write with an id and history costs, and where it went

## The problem

[One shard made 85,000 to 106,000 such writes a second](expiring-records.md#twelve-minutes) on 8 cores, where 150,000 were wanted. And on steady `tidewater` the store took [23% more CPU](../releases/figures-0.12.0-midway.md) than the baseline, ccecbc1d.

`lab shard` still looked each id up before its commit, which members no longer do. It now sends the name in the commit, so its earlier figures are of a dearer load.

A first profile of a full leader, on five cores of a busy machine, had these shares. A miss of the processor's second cache costs 150 to 260 ns on that machine.

| Threads | Share | Mostly |
|---|---|---|
| Look-ups of names | 34% | A third each in RocksDB's unflushed records and in its files' filters |
| The store's writer | 24% | Half in inserting at random into RocksDB's skip list |
| The role's thread | 22% | No one thing |
| The reader of history | 7% | Passing over whole buffers |

## Reads of history froze the buffer

One write in 2,000 reads a key's history. Each read froze the write buffer, so that another thread could pass over it. The database thus got many small buffers. Each was inserted at random among the earlier ones, and no row replaced itself any more.
A game that shows players their history would do the same.

| Option | Verdict |
|---|---|
| Pass over the open buffer without freezing it | Not built. That is 30 ms for every read of a full buffer |
| Sort history's places, as for feeds | Not built. Every replica would sort every record twice |
| **Chain a key's records as they are put** | Chosen (`GroupReads`). It costs a hash and 4 B. The chains never change behind their heads, so the reader's thread follows them |

That took all three replicas from 61 to 69 µs a write to 46 before expiry, in single runs. A read after 200,000 other writes takes 2.9 ms, where it took 27.

[Reads of 100 records had gone from 0.5 to 1.6 ms.](expiring-records.md#reads-of-history-and-many-families) `HistoryBench` now also waits for the merge that a closed period gets after ten minutes, and they then take 1.0 ms. The rest is unpacking 16 KiB in each of 16 periods.
Smaller blocks would cost [6% more disk](expiring-records.md#where-a-period-lives), so they stay.

When 10,752 readers checked 20 million histories at the end of a run with 1,000 members, some timed out after 30 s. They had all queued at the shards whose machines were slowest. No reader's thread was over 55% busy, since it waited for a turn of the role between batches.
A second batch now waits behind the first. That run was not repeated for this.

## Showing that a name is new

| Change | What it gained |
|---|---|
| A filter for RocksDB's unflushed receipts | The skip list left the profile. It had been 15 to 18% of a leader |
| Up to 12 look-ups are made on the role's thread, if RocksDB's memory can answer them | On `tidewater` the threads for names had taken 0.2 core, nearly all for being woken. They now take none |
| Heads are loaded ahead for a turn's checks, and the writer loads records ahead | 2% of a leader each, by the profiles |
| **`ReceiptFilters`** | The threads for names went from 0.66 core to 0.03 on the busy machine |

The first three were not enough. In twelve minutes on a quiet machine they gave this, with ids and history kept for 6 minutes. Another cluster used the same disk and other cores throughout.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Thousand writes a second | 101 | 106 | 100 | 95 | 97 | 107 | 106 | 107 | 78 | 106 | 107 | 119 |

Look-ups then took 1.9 of the 6.4 cores, or 18 µs a write. Short runs had hidden that, since the open period soon has about eight sorted runs. The leader's thread took 7.7 µs, and each follower 11 µs in all.
RocksDB wrote 215 B for each write, so about 490 B with the log's 278 B. Its tables ended at 3,939 MiB, which is 90 to 100 B for each write that was still kept, with the rows and what waited for a merge.
At 75,000 a second, the p99 of four half minutes was 849 ms with cold compilers, and then 23, 123 and 31 ms. The wanted 25 ms was met in one.

So the filter of our own was built after all. [It had been put off](expiring-records.md#what-stands-in-the-way) because it would be empty after a restart and need memory without bound. Both go away if it is kept for each period.
A period that a replica has seen from its beginning is covered, and any other is looked up as before. Nothing is stored or rebuilt. The open period is covered soonest and keeps its room longest, and it is the one with many runs.

**It helps only while a period has under about 60 million receipts,** at the default heap. That is 33,000 ids a second on a shard with an hour's retention, and 1,400 with a day's. A short benchmark with the default retention is therefore kinder than a long life at its rate.
After a restart it covers nothing until the next period begins. Its 128 MiB come out of the rows in memory, which had 1 GiB.

With moved and restored receipts left out of the filter, `MoveTest` and `BackupTest` fail. Under random faults the simulation's replicas have room for no filter, a tiny one or any.

## Before and after

These are three alternating pairs on a quiet machine, of seconds 9 to 32, with receipts kept for 20 s. Both builds have the new driver. A PostgreSQL under load shared the disk, or in the last run a bulk load.

| | afc4ed13 | With all of this | Wanted |
|---|---|---|---|
| Thousand writes a second | 91, 103, 113 | 96, 117, 110 | 150 |
| CPU of all replicas, µs a write | 74, 64, 59 | 54, 44, 48 | |
| Cores of the leader's process | 4.2, 3.9, 4.0 | 2.0, 2.2, 2.3 | |
| Its role's thread | 0.75, 0.79, 0.83 | 0.66, 0.88, 0.96 | |
| The longest write, ms | 148, 194, 117 | **807, 1,094**, 249 | |

**A write takes a quarter less CPU, and the rate has hardly moved,** since the leader's thread is now full at about 8 µs a write. The target is missed by a quarter. The twelve minutes were not repeated with the filters.
The two long writes were not traced. In the first of those runs the lead seems to have changed hands, which also lowers its leader's figures. PostgreSQL slowed down at about the same time in both, so the disk may have stalled.

Through the public API, `lab run saves --members 2 --keys 100000 --rate 25000 --ids 100 --history --shards 1 --warm-up 30 --seconds 10` held its rate with everything on five cores. The median write took 5.1 ms and the p99 30 ms, the three replicas used 2.0 cores, no call failed and the check found no violation.
That is one run, and no capacity. A run at 100,000 on the quiet machine gave no result within its 75 s.

## The store's CPU on `tidewater`

These are three alternating pairs on a quiet 32-core machine, with the command of [the midway comparison](../releases/figures-0.12.0-midway.md). The later build lacks only `ReceiptFilters`, and has some changes to members.

| Cores of all six replicas | ccecbc1d | After |
|---|---|---|
| All | 3.79, 3.39, 3.17 | 3.96, 4.12, 3.92 |
| Compilers | 0.36, 0.15, 0.12 | 0.50, 0.56, 0.50 |
| The roles' threads | 1.53, 1.62, 1.63 | 1.69, 1.69, 1.69 |
| Raft's, with the syncs | 1.20, 1.15, 1.12 | 1.14, 1.16, 1.10 |
| The writers and RocksDB's flushes | 0.55, 0.39, 0.22 | 0.53, 0.61, 0.55 |
| All but the compilers | 3.43, 3.24, 3.05 | 3.46, 3.56, 3.42 |

**The 23% have become 17%, and 7% without the compilers.** The window is seconds 20 to 28 of the load, and we did not find out what the servers still compile then. The writers' share depends on how many snapshots fall into those 8 s.
It was also 40 to 60% higher in one longer run on five cores, so some of it is real. Receipts now have files of their own with Zstandard, which is the likely cause; two profiles that were to show it were spoiled by a full machine. `trades` was not run again.

## An hour

`lab shard --rate 6000 --history-seconds 600 --receipt-seconds 600` ran for an hour on two shared cores, with its data in memory, before `ReceiptFilters`. The rate held in every span of five minutes.

| The five minutes up to minute | 20 | 30 | 40 | 50 |
|---|---|---|---|---|
| CPU of all replicas, µs a write | 156 | 148 | 149 | 157 |
| MiB that a follower's RocksDB wrote | 471 | 505 | 479 | 468 |
| Its tables, MiB | 507 | 500 | 516 | 516 |
| The leader's own memory, MiB | 4,826 | 5,072 | 5,086 | 5,106 |

At this rate the CPU is mostly rounds. A follower's memory rose by 3 MiB a minute to the end, as its cache filled. In minute 54 the machine ran out of memory for other reasons, and the kernel killed the leader; the other two went on.
The run was ended by hand, so the lab gave no verdict on its answers.

At full load a replica had 5.7 GiB, level from the ninth minute on. The manual had allowed 5 GiB, and now allows 6.

## PostgreSQL

The statements of a primary under this load, by their time:

| | Share |
|---|---|
| Inserting receipts, with three indexes | 26% |
| Looking the id up first, in a call of its own | 23% |
| Inserting history, with two | 22% |
| Locking and updating the rows | 19% |
| Purges | 8% |
| Asking whether any table has an index | 0.08% |

The look-up also waited for a sync and the standby, as every call does, so each write paid two durable rounds. That was the worst gap beside the bundled store, and the only one that needed no migration of users' tables.
`commit_4` now checks the names after it has locked the rows, with one probe of an index in place of two. An id that a restore may have lost is rejected there too, and its owner then looks it up.

| The same pairs, on 12 cores, seconds 10 to 18 | Before | After |
|---|---|---|
| Thousand writes a second | 22, 37, 39 | 43, 46, 34 |
| CPU, µs a write | 289, 205, 195 | 159, 153, 188 |

The last run shared its machine with a move of 10 million rows, and fell to 20,000 in the next nine seconds. The other two fell to 28,000 and 38,000 there, while the earlier build stayed level. So the gain is about a fifth at best, and these short runs do not settle it.

The inserts remain. Partitions by period would drop the purges and one index of each table, and a digest in place of the id would shrink two more. Both need a migration.

## What stands in the way

- **The leader's thread.** Half of it applies the commit, a fifth checks the name, and an eighth each decodes and encodes it again. No frame has over 5%, and most are misses of the cache: a commit is some 25 objects, which have gone cold by the time that it is applied.
  Logging and filing the bytes as they came would remove most of that. It needs a commit whose records and receipts stay encoded, in the public interface of stores.
- **Background work on a slow disk** is still [only reasoned](background-work.md). We had no disk whose rate could be capped.
