# Keeping what expires apart from what lasts

## The problem

A real game gives every write an id, and keeps history. A study of 0.11.1 measured that on one shard, with values of 512 B and ids of `order-` and a UUID:

| Write | A second | Leader's thread, µs | Log, B | Kept, B |
|---|---|---|---|---|
| Plain | 368,000 to 459,000 | 2 | 73 | 0 |
| With an id | 109,000 to 118,000 | 8 to 9 | 179 | 139 |
| And history | 69,000 to 93,000 | 10 to 14 | 278 | 217 |
| And a feed | 48,000 to 56,000 | 16 to 17 | 913 | 485 |

- Everything shared one RocksDB database, and expired by deleting ranges. Once expiry began, merges of the whole database ran back to back. About 2,000 B reached the disk for 217 B kept,
  and capacity fell from 83,000 to 57,000 within twenty minutes.
- An id took two records, a receipt and an entry in an index of names. Each held the id, and the receipt held it twice. Showing that a name was new took half of the leader's thread.
- Every filter and index stayed in memory, which would be about 200 GB for each copy after a day at 300,000 writes a second.
- An erased value stayed on disk until a full merge, which could be 30 days away. A quiet log never reused its files at all.

The study also tried two small changes. Look-ups on other threads gained only 1.2 times. Deleting only the newly expired range cut rewriting from 5.7 to 3.7 times in a model, and gained nothing on a real shard.

The figures below are from four cores of a busy machine, in single runs, unless they say otherwise. [PeriodOptions.java](../programs/PeriodOptions.java) has the prototypes.
RocksDB's behaviour was read in the source of 11.8.1.

## Where a period lives

| Option | Verdict |
|---|---|
| FIFO compaction with a time to live | It drops by the wall clock. Here a wrong clock must drop nothing, and all replicas must agree. Not built |
| Delete the files in a range | It skips level 0, and universal compaction mixes the periods in each run anyway. Not built |
| Levelled compaction, with the period first in the key | A period's keys are random, so each level rewrites them about ten times. Not built |
| A database for each period | A backup could not see them all at one moment, and a snapshot would be many checkpoints. Not built |
| A column family for every period | Making or dropping one rewrites the options of all: 19 ms with 20 families, 75 ms with 100, and 310 ms with 700. A hundred topics that keep their events for a second would never catch up |
| **A column family for each busy period** | Chosen |

A period begins in the shared family. After 4 MiB the writer copies it to a family of its own, and deletes the range. So each record is in exactly one place, and no read merges two. The same rule
reads an earlier release's folder: its large periods simply stay where they are until they expire. A folder of 0.11.1 with 3 GB of tables served after 31.7 s, against 30.6 s under 0.11.1, nearly all of it replay.

No step of that needs to survive a crash. A replica throws its working database away at each start, and checkpoints are taken between the writer's tasks.

Writing sorted files directly, and ingesting them, took 1.24 µs a record against 1.52 µs through the memtable. That did not pay for a second path, since each read of history would make a tiny file.

| A million receipts | µs each | Bytes each |
|---|---|---|
| LZ4, blocks of 4 KiB | 1.50 | 55.6 |
| LZ4, 16 KiB | 1.35 | 53.1 |
| Zstandard 1, 4 KiB | 1.92 | 44.2 |
| **Zstandard 1, 16 KiB** | 1.52 | 41.6 |
| Zstandard 3, 16 KiB | 1.78 | 41.5 |

## One record for a receipt

The study proposed a key that is only a digest of key and name. A move must tell a record's key from its bytes, and an erasure must find a key's receipts, so the key stays in front.
Sorted, it costs about 2 B. The digest then need only differ among one key's names, and 12 bytes of SHA-256 leave a key with 650 million ids a day a chance of 3 in a million million of one collision.

The issue time is not in the record's key, so a second receipt of one name in one period replaces the first. Keeping both would take a read before each write on every replica, or a merge operator
that the buffers, moves and erasures would all have to know. Members use a name again only once it has expired, and a planted check saw no replacement at all in 260 seeds. The store's contract
had asked for more, and now allows it.

A look-up reads every period, and an expired receipt stays for up to one. Periods last half of the retention, which means three reads and a quarter more disk on average. A quarter would mean five reads and an eighth.

| Showing that a name is new, in µs | 5 families, 9 runs | 3 families, 7 runs | 5 families, in batches |
|---|---|---|---|
| Whole filters, all in memory, as before | 6.5 | 4.8 | 4.9 |
| Pieces of 4 KiB, LRU cache | 20.5 | 14.0 | 16.1 |
| Pieces of 4 KiB, clock cache | 15.7 | 13.4 | 15.4 |
| **Pieces of 16 KiB, clock cache** | 15.3 | 12.4 | 11.4 |
| Pieces of 4 KiB, a cache of 4 MiB for 14 MB of filters | 37.6 | 24.1 | 37.6 |

So bounded memory makes a look-up two to three times as dear, which was the first wrong guess. Whole filters in a bounded cache would be quick, but each miss would read megabytes. They are used only for
the shared family, whose filters are always hot. Look-ups therefore had to leave the leader's thread. The study's trial had gained little since that thread still made every read afterwards.
Now other threads only say which records exist, and the leader reads just the rare hit. A closed period of receipts is merged into one run.

The second wrong guess was that replicas may differ in where a receipt lies. After the upgrade each replays another part of the old log, and at first filed those receipts in the new form. Look-ups agreed, so that seemed harmless.
But a backup can now go on at another replica, and a tester showed that it then missed half of them. Replicas must have the same records, and not only the same answers.

Two things in RocksDB's Java binding were found by reading it:

- **`multiGetAsList` reports a damaged or unreadable block as an absent key.** A retry would then run twice. It is not used, and the table shows that batches would gain little.
- A merge whose family is dropped ends with a status that the binding does not know, so it throws `IllegalArgumentException`. Without a guard that stopped the replica, which `FamiliesTest` shows.

## Erased data

RocksDB's periodic compaction would rewrite every period each day, whether or not anything in it was erased. `FullMerges` instead merges a family if its oldest file is 16 hours old and any file still has
sequence numbers, which only a full merge clears. That needs no state, so restarts, refills and moves cannot make it forget. It also covers a merge that a running backup made keep the old record.

The log needed its own fix. JRaft cuts it each half hour, but a quiet log never ended its segment, and a reused file kept its old tail. Segments now end after half an hour, and a free file is zeroed once it is two hours old.

The day is argued from these timers, and each part is tested with a moved clock or file date. No server was watched for a day.

## What each change gains

One replica with ids and history, both kept for 90 s, at full load. Times are CPU for each write, once expiry has begun. Builds and tests shared the cores in every run, so compare the times, and not the rates.

| | Leader's thread, µs | Other threads' look-ups | Store's writer | Merges | Flushed, B | Merged, B |
|---|---|---|---|---|---|---|
| 0.11.1 | 15 to 18 | 0 | 8 to 10 | 6.9 | 230 | 360 |
| Families for history, and the bounded cache | 19 to 21 | 0 | 10 | 5.8 | 210 | 240 |
| And one record for a receipt, looked up on other threads | 8 to 8.5 | 14 to 16 | 7 | 2.9 | 130 | 83 |

The cache alone made the leader slower, since names were still looked up there. Skipping the bytes that a buffer's keys share then cut the writer's sort from 2.7 to 2.1 µs a write.

## The result

One shard of three replicas had 8 cores of a quiet machine, and the study's driver four others. It kept 6,000 writes under way on a million keys, with ids and history both kept for 30 s.
The two builds took turns, three runs each. The figures are of the 36 s after expiry had begun. The later build also has the other changes of 0.12.0 up to then.

| | 0.11.1 | Now | Wanted |
|---|---|---|---|
| Writes a second | 55,900, 69,900, 72,100 | 108,400, 109,500, 115,800 | 150,000 |
| The same in the 32 s before, with cold compilers | 88,800 to 105,700 | 95,800 to 115,400 | |
| The leader's thread, µs | 13.5 to 17.3 | 7.2 to 7.8 | |
| All three replicas, µs | 66 to 81 | 54 to 57 | |
| RocksDB's flushes and merges, B for each write and replica | 370 to 630 | 145 to 180 | |
| With the log's 278 B, as the study counted them | 650 to 900 | 425 to 460 | 700 |
| Kept, B | 217, in the study | about 86: 42 for a receipt and 44 for history | 90 |

**The rate misses its target by a quarter.** It no longer falls when expiry begins, but these runs are short. A period that lasts for hours is merged three or four times more, which should add 300 B.
The kernel counts about 970 B for each write, since it charges each sync of the log a whole large page. `./leasehold lab shard --history-seconds 30 --receipt-seconds 30` offers the same load.

## What stands in the way

- **Look-ups of new names** take more CPU than any other part. A filter of our own in front of RocksDB's would answer in about 0.2 µs. It would save 11 of the 55 µs. But it needs its own share of memory, and is empty after each
  restart, so a shard would still have to be sized for the present path. It was not built.
- **The leader's thread** is 85% busy, and would allow 130,000. It has no one large cost left: buffers 20%, encoding keys and steps 15%, digests and copies 10%.
- **An erasure rewrites whole periods,** at most every 16 hours, and not only the files that hold the key. Universal compaction ignores a range, and one small file of deletions spans all of the period's files.
  With a thousand active players erased a day, a shard would rewrite all of its history daily. Ingesting each key's deletions as a narrow file would let `compactFiles` take only what overlaps.
- **The log** holds each id twice, in the receipt and in history's record, and is now over half of all bytes written.
- **Feeds still hold whole values.** A shard cannot fix that alone, since the member's commit already carries the whole value in the entry's body. The member would send the patch, the store would keep a base for each key and
  period, and a page would bring the bases that its reader lacks. PostgreSQL needs the same.

## What was not measured at first

- A run of twelve minutes or an hour, the p99 at half of the load, the public API's rate, and PostgreSQL under this load.
- What reads pay. History and feeds now come in Zstandard blocks of 16 KiB, and a period younger than 16 hours may have eight runs, so a key's history is probably slower to read than the manual's 0.5 ms.
  Rows and timers now pass through the cache. `HistoryBench`, `FeedBench`, `TimerBench` and `ShardBench` will tell, and the manual's figures from them are still 0.11.1's.
- The 42 B of a receipt are the prototype's, and the 44 B of history come from one reading of a metric.
- A shard whose filters really outgrow its cache. The manual's 800 million receipts are arithmetic.

## Twelve minutes

One run on a quiet 32-core machine, before names were checked in the commit. Three replicas had 8 cores, ids and history were kept for 6 minutes, and 6,000 writes were under way.
A load of 30 million rows, its backup and its move used other cores and **the same disk** during most of it. To spare the machine's time it was run once, and not in turns with another build.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Thousand writes a second | 94 | 98 | 90 | 101 | 88 | 87 | 103 | 101 | 99 | 106 | 96 | 85 |

So the rate is level, at 95,000 before expiry and 98,000 with it, and **a third short of 150,000**. The leader's thread took 9.1 µs a write and was 87% busy. Look-ups of names took 7.9 µs, each replica's writer 4.5,
and RocksDB's flushes and merges 4. Those wrote 175 B a write. The tables ended at 3.4 GiB.

| Then, in spans of 30 s | p50, ms | p99, ms |
|---|---|---|
| 55,000 a second | 7.9, 4.0 | 152, 11.5 |
| 75,000 a second | 9.2, 8.1 | 59, 35 |

The first span began beside the other cluster's move and the full load's last merges. The p99 of 25 ms was met in one span of four.

## Reads of history, and many families

`HistoryBench` with 20 million records read a key's last 100 in 1.6 ms, against 0.5 ms on 0.11.1 with 50 million. A read unpacks 16 KiB of each sorted run of each period. Old periods were merged into one run only after 16 hours,
and now are once they are closed and ten minutes old. That takes the place of the later merge. The benchmark ends too soon to show it, so **that gain is not measured**.

Reads had also timed out at about 300 families. Our guess was the cursor, which opens an iterator for each. That costs only 0.1 ms a period. The cause was the writer: making a family rewrites the options of all, and a read waits
once 16 buffers have queued behind that. A period must now be as much busier as there are more families, by 4 MiB for every 16, which keeps that share of the writer's time constant.
[ManyPeriods.java](../programs/ManyPeriods.java) files 50,000 records a second into buffers of a sixteenth of the real size. These are single runs on a busy machine, of the last 10 s of 40.

| | Families | Median read, ms | Slowest, ms | Behind the load, s |
|---|---|---|---|---|
| 18 tables kept for 16 s, before | 251 | 9.6 | 7,815 | 149 |
| Now | 16 | 1.8 | 322 | 0 |
| One table that drops nothing, as during a move, before | 309 | 29 | 5,058 | 14 |
| Now | 32 | 5.8 | 15 | 0 |

## Crashes and power losses

No step of making, merging or dropping a family should matter, since a start reads only the snapshot. `ShardLosesPowerAmidItsFiles` now tries it on a shard of one replica, on a file system that it shuts down without its journal.
It strikes within some milliseconds of a file's coming or going, so it hits a kind of step and not an exact system call. Eight power losses and a kill lost nothing of 18,000 writes. With the snapshots' syncs taken out, the server does not start after the second.

Under random faults, the simulation's replicas now remember two heads, a few dozen or all. Two hundred seeds use about 10,000 logged heads. With the comparison of indexes taken out, one of the first 45 fails.

At 30 million rows a leader had 3.5 GiB of memory of its own with a heap of 3 GiB, after a backup and a move. The manual allows 5. The day for erased bytes was read through again and still not watched.
The reading found one hole: a move, and the deletion after it, each kept one view for what may be hours. Both now take a new one every few seconds.

## The same load on PostgreSQL

`lab shard --store postgres` sends it through gateways to a primary with a synchronous standby. On four busy cores, with 100,000 keys and both kept for 10 s, that took 15,000 to 16,500 writes a second, at about 200 µs of CPU each.
The bundled store's three replicas take 55. **Nothing was mended.** By the schema, each such write adds five index entries, three of them for its receipt, and each record is later deleted and vacuumed alone.
Partitions by period would be the counterpart of the families here. They need a migration of every user's tables, and we did not profile enough to be sure of the gain.
