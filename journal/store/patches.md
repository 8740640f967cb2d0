# Patches: writing less to the store's disk

## The problem

On a second machine, release 0.2.0 lost writes for seconds at a time from 600,000 to 900,000 operations a second. We
suspected six replicas compacting on one disk, and had not measured it. Three measurements settled it. All are single runs on
32-core virtual machines; the loads are `tidewater` with 16 members and 2 million keys, in steps of 30 s.

| | 900,000/s | 1,200,000/s |
|---|---|---|
| Data on the disk | 20,565 errors, read p99 123 ms, 593 MB/s written | write p99 56 ms, 716 MB/s |
| Data in memory | No error, 2.7 / 9.3 ms | 3.3 / 12 ms |

| One thread writing and syncing 4 MiB at a time | MB/s |
|---|---|
| Over an existing file | 1,400 to 2,600 |
| To a new file | 180 to 300 |
| To a new file, past the page cache | 1,200 to 1,400 |

So the disk that had looked fast was fast only for pages that were in memory already. A new page costs these machines 4 s of CPU a GiB, and
RocksDB writes only new files. The stalls began where the store's total reached about 600 MB/s.

The store wrote 4.4 KB for each write of a 512 B value: on each of three replicas once to the log, once in a flush, and
again in each compaction. And only 24 of those 512 bytes had changed.

## Options

| Option | Result |
|---|---|
| Flush and compact past the page cache | Not built. The page cache is the store's cache of rows. A takeover reads each orphan's row on the shard's one thread, and each would go to the disk |
| A lower limit on background writes | [Tried](#what-it-does-not-help) for values that cannot be patched |
| Log a difference, and have each replica apply it to the row | Not built. It puts a RocksDB read, 6 µs, back on the commit path of three replicas, and flushes as much as before |
| **Keep a patch beside the last whole value** | Below |
| **Universal compaction**, in place of levelled | Below |

| Offered | 0.2.0 | Patches | Patches and universal compaction |
|---|---|---|---|
| 900,000 | errors; 593 MB/s | 2.5 / 9.5 ms; 88 MB/s | 2.8 / 10 ms; 90 MB/s |
| 1,200,000 | 12 / 56 ms; 716 MB/s | 4.0 / 15 ms; 217 MB/s | 3.3 / 13 ms; 107 MB/s |
| 1,500,000 | | 4.2 / 15 ms; 122 MB/s | 3.8 / 14 ms; 144 MB/s |
| 2,200,000 | | 17 / 121 ms; 234 MB/s | 6.6 / 44 ms; 169 MB/s |

Levelled compaction (d046349) rewrote every whole value to merge in a few small files of patches. Universal compaction merges the small files with
each other, and leaves the large one until they match its size.

## Why a patch is relative to the last whole value

A patch holds all that lies between the first and the last byte to have changed *since the value was last written whole*. So a new
patch replaces the old one, a replica reads nothing to apply it, and a read needs two records and never a chain. The owner needs no
copy of the old value either: two numbers, the margins, shrink with each write.

The margins ride at the end of the row's ledger. That was the only place that already passes through claims, loans and
backups, so a moved or borrowed key goes on being patched. Members of 0.2.0 ignore those bytes and drop them, which costs one whole
write. Kept in the owner's memory alone, they would have been lost at every loan, and a third of the writes of `trades` would have been whole.

A 0.2.0 server would have read a flag for "this is a patch" as "this value is present", and stored the middle as the value. So a commit with a
patch has a tag of its own, which that release refuses.

## What it does not help

The lab's values are the best case, with all their changing bytes together. JSON values did nearly as well. A value whose first and last
fields both change is written whole; several stretches in one patch would mend that, and were not built.

`--values scrambled` changes every byte, and for such values one disk under six replicas is still the limit. We tried to smooth their bursts,
alternately on one machine, two runs each:

| Limit on each replica's background writes | 900,000/s: write p99, p99.9 | 1,200,000/s |
|---|---|---|
| **150 MiB/s** | 25, 70 ms; 17, 52 ms | write p99 285 ms; 0.7% errors |
| 2.5 times the rate of new records (9b95a49) | 16, 32 ms; 14, 22 ms | write p99 242 ms; 0.5% errors |

An earlier run with the fixed limit had stalled at 900,000/s. The paced one is smoother below the disk's limit and does not move it, while it makes every
snapshot and shutdown wait longer for its flush. It was not kept. RocksDB's self-tuning limiter, in one run, starts too low: the keys took 30 s to load, not 17.

## Wrong guesses

- We expected the first machine to have a faster disk. It wrote new files no faster; its host merely stalled less.
- The first version accepted a commit that was tagged as patches and held none. The message fuzzer caught it.
