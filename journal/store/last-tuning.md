# The last tuning of a shard, and where its targets stand

## The problem

[One shard made 96,000 to 117,000 writes a second with ids and history](new-names.md), where 150,000 were wanted, and its servers took 17% more CPU on `tidewater` than ccecbc1d's.
No run had lasted a whole hour, and nothing showed that background work makes way for commits. No stored format could change any more.

## Where the time goes

These are shares of async-profiler's samples in 25 s of a full shard, on two cores of a busy machine, without the compilers.

| Thread | Leader | A follower | Mostly |
|---|---|---|---|
| The role's | 43% | 23% | At the leader, 48% applies commits, 24% checks names, 13% proposes and 8% decodes |
| The writer | 28% | 43% | A third sorts the buffer, and a quarter fills RocksDB's skip list |
| RocksDB's flushes and merges | 13% | 25% | Zstandard, and iterating |
| Raft, look-ups of names, history's reader and the collector | 17% | 10% | |

The leader's thread is what limits the rate. Its largest frames were waits for memory, one after another: the buffer's slot of each new receipt and history record, the filter's word, and the commit's own objects, which were decoded a round earlier.

## Five changes

`ShardBench` now has such writes, 2,000 in a turn. Separate processes could not tell the changes apart, since the same code differed by up to a quarter between runs, even on a quiet machine.
So a throw-away build switched each change on or off at random for every turn of one process. These are two such runs of 1,180 turns on a busy machine. Two standard errors are 1.6 points.

| Change in the role's CPU for a write | Leader | Follower | Verdict |
|---|---|---|---|
| **New records get their slots 32 at a time** (`RecordTable`) | −7.7%, −6.6% | −13.1%, −12.4% | Kept |
| **`Lookahead` also loads the commits** | −3.3%, −3.2% | −4.8%, −4.3% | Kept |
| **The filter's bits are set 64 at a time** | −1.3%, −4.1% | −4.7%, −6.6% | Kept |
| History's chains are linked 64 at a time | +0.1%, −1.7% | −3.0%, −2.6% | [Not kept](../attempts/batched-chains-and-probes.patch) |
| The filter is asked part by part | 0.0%, −2.1% | It asks none | Not kept; in the same patch |

Three alternating pairs then ran on a quiet 32-core machine, with the servers on 8 cores and the load on 4 others. **The later build had all five changes,** so the three that were kept may give up to 4% less.

    ./leasehold lab shard --shards 1 --directories 1 --history-seconds 360 --receipt-seconds 20 --seconds 32 --every 8

| Seconds 9 to 32 | 1e8f2c74 | With the five |
|---|---|---|
| Thousand writes a second | 114, 116, 115 | **95**, 127, 132 |
| CPU of all replicas, µs a write | 49, 45, 47 | 52, 44, 44 |
| The leader's thread, µs, in the last 16 s | 8.1, 8.3, 8.6 | 10.0, 7.7, 7.3 |
| A follower's, likewise | 4.4, 4.3, 4.6 | 4.7, 3.8, 3.5 |
| The longest write, ms | 171, 126, 121 | 176, 112, 125 |
| Written by the disk, B for each write and replica | 610, 510, 530 | 440, 580, 560 |

In the worse run the machine's cores had waited 10 s for their host, against under 1 s in the others. No answer was wrong. The last row is the first count at the device itself, which took 670 to 1,010 writes a second from all three replicas.

## `tidewater`

A profile of 150,000 calls a second on two busy cores showed nothing to trim safely. No frame of the leader's thread had over 4%. A follower spent over half of its time in Raft and its syncs, and an eighth in the writer and flushes.
The optimizing compiler was still the largest thread after a minute, but those cores were starved and attaching the profiler may itself cause compiling. **The 17% were not measured again, and should be taken to stand.** Only one write in twenty has an id there, so the changes above can give little.

## An hour

1e8f2c74 ran for an hour with all six servers and the load on one core of a busy machine, with heaps of 1 GiB and its data on disk. No answer was wrong, and every minute had 3,989 to 4,010 writes a second.

    ./leasehold lab shard --shards 1 --keys 200000 --rate 4000 --history-seconds 600 --receipt-seconds 600 --seconds 3600 --every 60 --server-jvm=-Xmx1g --server-jvm=-XX:-AlwaysPreTouch

| The ten minutes up to minute | 10 | 20 | 30 | 40 | 50 | 60 |
|---|---|---|---|---|---|---|
| CPU of all replicas, µs a write | 169 | 175 | 162 | 140 | 161 | 173 |
| The worst minute's p99, ms | 6,947, with cold compilers | 209 | 94 | 143 | 887 | 325 |

From minute 16 on, a replica's tables stayed between 260 and 315 MiB. The leader's memory levelled off at 1,790 MiB. A follower's rose by 2 MiB a minute to the end, to 1,355 MiB, probably as its cache filled; the manual allows 3 GiB for that heap.
The disk was shared with builds and tests, and the slow minutes were not traced. This shows that nothing piles up, and not that a full shard stays level.

## Background work on a slow disk

**We still had no disk whose rate could be capped, so this is not measured.** The fault programs' slow disk only makes each sync longer. It can show how much less the background asks for once commits are slow, but not that they then recover.

The table has what the busiest replica read of its cold tables, in MiB a second, beside 8,000 writes a second. Each column is one run.

| The mean, and the busiest second | No delay, 4 million rows, 8 quiet cores | Each sync 20 ms longer, 400,000 rows, 2 busy cores |
|---|---|---|
| `backup` | 41, 46; it took 10 s | 4, 17; it took 17 s |
| `add-shard` | 22, **397**; it took 34 s | 2, 22; it was stopped after 50 s |
| The writes' p99 in spans of 5 s, ms | 4 to 27 | 71 to 270 beside the backup, and up to 4,900 beside the move |

The columns cannot be compared, since the second was short of CPU. A run with the delay beside the first did not end within its 112 s, and its output was lost.
One thing is certain: **while commits are quick, a move reads three times what such a disk can give.** It would fill that disk until commits take 15 ms, and only then slow down.

Compactions do not look at commits at all. They follow [the rate of new records](background-work.md). That a move makes way had no test, and `YieldingMoveTest` now shows it for both ends.

## Where the targets stand

Each figure is of one shard of three replicas on 8 cores, unless its row says otherwise. The linked entries have the runs.

| Target | Measured | Profile | Attempts | A way that is left |
|---|---|---|---|---|
| 150,000 writes a second with ids and history, level for 12 minutes | **Missed.** 114,000 to 116,000 before these changes, and 95,000 to 132,000 with them, for 24 s. Earlier builds held [96,000 and 102,000 for 12 minutes](new-names.md#showing-that-a-name-is-new) | Above | [Families and one record](expiring-records.md), [filters and chains](new-names.md), and the five above | Yes. Log and file a commit's bytes as they came, which changes the interface of stores |
| Write p99 of 25 ms at half of that, in every minute | **Missed.** It was met in one half minute of four, [on an earlier build](new-names.md#showing-that-a-name-is-new), and the other warm ones had 31 and 123 ms | None | None of its own | Yes. Trace the slow seconds first |
| 90 B kept and 700 B written for each write | Met in short runs: [about 86 B](expiring-records.md#the-result), though a whole folder gave 90 to 100, and 440 to 610 B above. Periods of hours should add 300 B, which would miss it | | | The log has each id twice |
| 60,000 cold reads and 30,000 cold writes among 30 million rows | Met: [64,000 to 73,000 and 58,000 to 69,000](cold-heads.md#at-30-million-rows), in one run | | | |
| Failover under that load in 2 s | Met: the longest write took 0.9 s | | | |
| A leader 5 s after all are killed | **Missed:** 5.5 to 5.7 s | [By phase](cold-heads.md#at-30-million-rows) | Logged heads, a lazy check of the log, and a smaller command line | Yes. Snapshots every 10 s should save 0.9 s, and add half to the writers' work |
| `backup` in 45 s and 7 GB | **49 s, missed;** 4.7 GB, met | [57% in RocksDB's iterator](backups-and-moves.md#larger-reads) | Packing at the shard, and larger reads | Yes. Ask for the next round early |
| `add-shard` in 60 s | **Missed.** [40 s at 10 million rows](long-moves.md#at-10-million-rows), so about 110 s | The source's scan | Readers side by side, and packed parcels | Yes. One pass in place of two, and keys that begin with their position |
| Time and memory grow no faster than from a tenth of the size | Shown only from a third, for cold keys and backups | | | Run 3 million rows |
| Level after an hour | Met at 4,000 a second, which was two thirds of one core | | | Run it at full load |
| Background work yields on a disk of 125 MiB/s | **Not measured** | | [Three changes](background-work.md) and [making way](long-moves.md#making-way) | Run it on such a disk |
| A figure through the public API | [25,000 a second held](new-names.md#before-and-after) on five cores, which is no capacity | | | |
| Memory outside the heap has one budget | Met: 5.7 GiB in all at full load, of 6 | | | |
| A feed holds no whole large value for a small change | Met [on a shard's disk](feed-differences.md). The log and PostgreSQL still hold it | | | The member could send the difference |
| Erased data leaves within a day, by rewriting only its files | The day is [tested with moved dates](expiring-records.md#erased-data), and was never watched. **Whole periods are rewritten,** as the manual now says | | | Yes. Ingest each key's deletions as a narrow file |
| Earlier releases' data opens, and crashes lose nothing | `ReleasedDataTest`, `FamiliesTest` and `ShardLosesPowerAmidItsFiles`, which strikes at kinds of step and not at each | | | |
| PostgreSQL's worst gap is mended | [The look-up is gone](new-names.md#postgresql), for a fifth at best | By statement | One | Partitions by period, with a migration |

The issue also asked that every replica load cold keys side by side, and that moves hand files over. [Logged heads](cold-heads.md) and [packed parcels](long-moves.md#what-carries-the-records) took the place of those. A leader slows down for a slow majority, but not for one slow follower.
