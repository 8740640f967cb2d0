# The store's engine

## The problem

Every commit is applied on three replicas that share cores and a disk with everything else. At 200,000 commits a second,
each microsecond on that path costs 0.6 cores. The log already makes a commit durable, so the engine needs only to answer
"what are this key's epoch and version?" quickly, and to get rows to disk some time before the next snapshot.

All figures come from a 32-core virtual machine that was busy with other work (load average 10 to 160), in single runs of
throwaway drivers. CPU times repeated to about 20%; latencies did not. The writes follow `tidewater`: 2 million rows of
about 550 incompressible bytes, Zipf-distributed, one in 20 with an archived receipt.

## Keeping RocksDB off the commit path

One replica without Raft, offered 100,000 commits a second, with a snapshot after each 256 MiB of log:

| | Role's thread | All threads | Written for each commit | Kept up |
|---|---|---|---|---|
| Read the row from RocksDB, write batches to it | 19.6 µs | 25.6 µs | 1,061 B | no: 49,000/s |
| Write buffer only | 14.0 µs | 20.6 µs | 658 B | no: 66,000/s |
| Table of heads only | 6.7 µs | 12.3 µs | 1,056 B | yes |
| **Both** | 1.9 µs | 6.9 µs | 608 B | yes |

- A **head** is a key's epoch and version. The table has two generations, and the old one is dropped whole.
- The **write buffer** overwrites a row in place, and a worker moves it to RocksDB when it is full or a snapshot is due.
- Both are a `RecordTable`: a few large arrays, so that the collector has no million middle-aged objects to copy.
- A claim writes a small record of its own beside the row, and never the value.

The first and third rows used a driver's own `Storage`, the second a table of 1 KiB; none is in the history.

## What else was tried

| Change | Result | Kept |
|---|---|---|
| Sort the buffer before RocksDB gets it (0ed128f) | Worker 2.0 → 1.3 µs and flush 0.95 → 0.70 µs for each commit; loading 2 million rows 28 → 16 s | yes |
| No compression; 16 KiB blocks; compaction after 10 files, not 6 | 4.4, 4.4 and 4.3 µs against 4.7, on a shard of 500,000 rows | no: within the noise, and real values compress |
| A snapshot after 2 GiB of log, not 256 MiB | The same CPU and 10% less written, since the buffer fills first | no |
| `keyMayExist` before `get` | A miss 1.4 → 1.1 µs, a hit 6.5 → 9.3 µs. We had guessed that misses were the slow ones | no |
| At most two entries in flight (298bf79) | Once the log paced its own rounds: p50 4.8 to 5.0 ms with the limit, 4.7 to 4.8 without, side by side, and the same CPU | no |

## Deleting files stalls the log

We had paced RocksDB's writes, and still saw commits of 30 to 90 ms. A separate thread's small syncs stalled at the same
moments, and those came right after certain snapshots: the ones whose predecessor held the last links to a compaction's
inputs. The disk is ext4 with `discard`. A test of that alone, twice each, with 1.1 GB in 12 files:

| | Slowest sync | Time in syncs of over 5 ms |
|---|---|---|
| Nothing deleted | 4.2, 2.8 ms | 0, 0 ms |
| Deleted at once | 22, 29 ms | 200, 224 ms |
| Truncated by 8 MiB every 25 ms | 5.9, 5.9 ms | 6, 12 ms |

RocksDB cannot pace this, since the last link is a snapshot's. So `SlowDeleter` keeps a link of its own to every file.

## One large commit took a shard down for good

A commit of 28 MiB passed. One of 32 MiB filled the link to each follower, so heartbeats were dropped; each new leader
sent the entry again and fell in turn. The member's resends also went into the log as further copies. Batches now go in
pieces of 1 MiB, and a large commit is logged once (cc486c6). 32 MiB then took 0.27 s, with no election.

## Thirty minutes showed no leak, and did not show the disk's plateau

On 0.2.0, 4 members ran 10,000 operations a second on 100,000 keys. From minute 6 to 29, the archived receipts stayed between 4,419 and 4,881, the store's
records at 65 to 66 MB, a coordinator's live heap at 18 to 21 MiB and a shard server's at 30 to 98. A later run is [below](#thirty-minutes-of-load-on-030). An earlier one, on 0.1.0, gave the same picture, but its
members' heaps seemed to jump by 4 MiB. That was dead space that the serial collector leaves in place as arrays, so the
second run forbids it. Two classes grew from sample to sample. One is `Traffic`, of which a key has one at most: 18,500 for
25,000 keys by the end, and slowing. The other is `long[]`, about 1,600 in all, which we took for the lab's figures for each
second and did not trace. The ledgers in the rows went from 4.2 to 5.4 MB as keys got their first steady write.

The followers' folders were still growing at the end, at five times the live data beside the log: six files had not yet
gathered for a compaction. It took a faster run to see them fall. Compacting sooner was not tried, since it would cost a
large shard more writing to save a small one 270 MiB.

## The whole store

Two shards of three replicas, as processes with 2 GiB Shenandoah heaps, open loop, 12 to 15 s for each run:

| Commits a second | p50 | p99 | Cores | Load average |
|---|---|---|---|---|
| 150,000, two runs | 5.6, 5.1 ms | 11.0, 11.3 ms | 7.2, 5.7 | 30 |
| 150,000, two runs | 6.1, 5.4 ms | 24, 16 ms | 6.5, 5.7 | 48 |
| 250,000 | 7.9 ms | 18 ms | 8.5 | 43 |
| 150,000, before `SlowDeleter`, three runs | 2.8 to 5.3 ms | 23 to 32 ms | 5.1 to 7.0 | 60 to 140 |

**A p99 of 10 ms was not shown at these rates**, and the runs were too noisy to credit `SlowDeleter` with the difference.

| | |
|---|---|
| Claiming and writing 2 million new keys | 12 to 16 s |
| Claiming 2 million stored keys | 8 to 13 s |
| Opening a snapshot of 2 million rows | 30 to 125 ms |
| A wiped replica of 1 million rows is refilled, process start included | 7 s |
| Backup of 2 million rows | 17 s |
| 12 million keys with `-Xmx512m` | Live heap 130 to 245 MB and 650 to 730 MB resident, with no trend |
| 12 million receipts, 600,000 of them within the retention | Disk between 44 and 137 MB, with no trend |

A claim of a key whose head is not in memory took 9 to 15 µs, against 4 to 10. So a restored replica fills its heads from
a background scan; the gain from that was not measured.

## Thirty minutes of load on 0.3.0

```sh
./leasehold lab run tidewater --members 4 --keys 200000 --rate 60000 --seconds 1800 --warm-up 15 --receipt-seconds 60 \
    --shards 1 --directories 1
```

This ran on an 8-core virtual machine, on commit f6b77a6: 109 million operations, no error and no violation. Every two minutes each member
was sampled with `jcmd GC.class_histogram` and `/proc`, and each folder with `du`.

| MiB | Minutes 7 to 15 | Minutes 17 to 29 |
|---|---|---|
| A member's live heap; its private resident memory | 88 to 89; 1,307 to 1,314 | 88 to 89; 1,308 to 1,314 |
| A shard server's folder; the log within it | 645 to 834; 497 to 657 | 754 to 949; 585 to 657 |

The log fills up to its [two stretches](../../docs/internals/replication.md#the-data-folder) and then stays. The rest of the folder ended at 145 to 157 MiB, for about 110 MiB of
values, and doubled for a few minutes at a compaction. So a small shard's disk is bounded by those settings, and not by its data.

The shard's servers were sampled only near the end, with live heaps of 77 to 82 MiB. A [run of 0.2.0](#thirty-minutes-showed-no-leak-and-did-not-show-the-disks-plateau)
followed them and the receipts throughout.
