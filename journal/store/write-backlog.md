# When a shard's disk falls behind

## The problem

With values of 8,000 B [under overload](../overload/overload.md#on-real-processes), a shard answered nothing for seconds. Thread dumps had its replicas in `RocksStorage.freeze`. RocksDB's log showed why the flushes were slow:
250 MB took 1.7 s, or up to 4.4 s beside a compaction. That is our own limit of 150 MiB/s, on a disk that took 1.1 GB/s from each of three writers at once. Three things made a stall of it.

- The limit was below the rate of writes, and compactions shared it.
- Frozen buffers were bounded by their number, so a snapshot's small one counted as a full one. A third waited for *all* the flushes before it.
- Nothing lay between full speed and that wait, and a leader saw only its own backlog.

## What was done

| Option | Verdict |
|---|---|
| No limit on RocksDB | Not built. A compaction at full speed would compete with the log's syncs also on a quiet shard |
| **A limit that rises with the bytes that wait** | Chosen |
| **Bound the buffers by bytes, and wait only for the oldest** | Chosen. A snapshot, a view or a scan never waits, and `canRead` went |
| Turn writes away sooner | Not built. Memory comes free a buffer at a time, so writes would still stop for most of a flush |
| Sleep in `put`, as RocksDB does | Not built. The leader's reads would wait too |
| Followers report their backlog, and the leader meters proposals | Not built. It needs a new message, and a follower's own bound all the same |
| **Each replica passes entries to its role at a rate: the memory that is left, over the time that a flush takes** | Chosen. A leader's answers come later, and a follower that pauses says that it is busy, as it did before |

Single runs of ten times capacity, on 6 cores of a busy machine (c823dfd). For the last two, a scratch build held RocksDB to 100 MiB/s, as a slow disk would. They have the shorter line in the member too.

| | Writes a second | Worst second | Answered, p99 / longest |
|---|---|---|---|
| Before | 20,900 | 5,100 | 736 / 1,423 ms |
| All three | 23,600 | 18,100 | 236 / 385 ms |
| A slow disk, without the rate | 16,600 | **0** | 288 / 1,809 ms |
| A slow disk, with it | 16,000 | 10,400 | 166 / 328 ms |

The log and its syncs did not change, so neither did durability.

## What is left

A flush shows no progress until it ends. So the rate swings by about three to one within each, and in `BacklogTest` it falls to 47% of the disk's. A disk that turns twenty times slower at once still fills the memory
before its first flush ends, and the leader then turns writes away until it does.
