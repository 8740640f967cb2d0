# Bounding a shard's restart

## The problem

When all replicas of a busy shard restarted among 1,000 members, its calls failed for 45 s, of which 27 were replay. A snapshot was due only after 256 to 384 MiB of log,
which is millions of small writes. Replay runs after the election, on one thread of a cold JVM, and a key's first write costs up to three reads of RocksDB.

A snapshot that fell due during a replay was also dropped: JRaft declines it and reports success, and the count had already been reset. It is now reset when a snapshot begins.

## The options

| Option | Verdict |
|---|---|
| Take ordinary snapshots more often | JRaft keeps the log only back to the snapshot before the last. A follower that was away for 40 s would need a full copy, at every rolling restart |
| **Take early snapshots that JRaft does not hear of** | They end with a status that it takes for a harmless failure, and are kept all the same. The log is cut as before. Only shards take them, since a partition's snapshot writes its whole table |
| Finish the scan of the keys before replaying | In a prototype on two cores, 13.7 and 14.6 s became 10.3 and 12.4 s with 288 MiB of log. With 112 MiB, 8.6 s became 9.0. Not built |
| Do not touch the heap at the start | Saves 1.5 s, but that guards the writes' tail |

## Measured

[BusyShardRestartsSlowly.java](../programs/BusyShardRestartsSlowly.java), run from the root with `./leasehold run journal/programs/BusyShardRestartsSlowly.java 100`: 625,000 keys, 10,000 writes a
second for 108 s, and three replicas, a coordinator and the member on the same four cores of a busy machine. The later build also has the changes to logs and names.

| Build | First write after the restart | Writes' p50 | p99 | p99.9 |
|---|---|---|---|---|
| Before, two runs | 15.6, 12.1 s | 1.8, 1.6 ms | 15.6, 6.5 ms | 31, 32 ms |
| Early snapshots, after each of those | 9.1, 8.6 s | 2.3, 2.0 ms | 18.1, 10.4 ms | 40, 25 ms |

The goal of 10 s is met with little to spare, and slower hosts will miss it. **The p50 and the p99 were higher in both pairs**, but see [below](#measured-again).
The extra flushes share the four cores with everything else here, which may be the cause.

Three alternating pairs on another machine were meant to settle that, and were wasted: the commit that was timed lacked the line that turns early snapshots on for shards.
Two runs timed out. The other four, all without early snapshots, show only the noise there: a p99 of 4.2 to 9.2 ms, and 6.5 to 11.9 s to restart after 43 s of writes.

## Measured again

The rise of the p99 did not repeat, so nothing was changed. The program now warms up for 20 s. Three alternating pairs on 32 cores, with four for each replica and one disk, and 36 s of writes:

| Early snapshots | First write after the restart | Writes' p50 | p99 | p99.9 |
|---|---|---|---|---|
| Off | 7.1, 8.1, 8.1 s | 1.51, 1.49, 1.92 ms | 5.0, 2.9, 9.9 ms | 15, 5.9, 19 ms |
| On | 5.9, 5.7, 6.7 s | 1.49, 1.50, 2.29 ms | 3.3, 3.2, 8.5 ms | 6.1, 6.5, 14 ms |

Then everything on four cores, with the data in memory so that other programs' syncs are left out, and 40 s of writes. We had guessed that the flush takes the cores from the writes, and tried two cures:

| Early snapshots | First write after the restart | p99 |
|---|---|---|
| Off | 12.9, 10.6, 12.1 s | 3.5, 6.0, 4.7 ms |
| On | 9.4, 9.2, 9.7 s | 4.9, 4.7, 4.0 ms |
| On, with the store's and RocksDB's workers at `SCHED_IDLE` | 8.5, 8.5, 8.4 s | 5.2, 4.6, 7.0 ms |
| On, with the worker yielding after each 32 records | 9.4, 8.6 s | 3.9, 8.0 ms |

Neither helps, and runs of one build differ by more than the builds do. A rise of a millisecond could hide in that. In one run on the shared disk the p99 was 16 ms. There, half-seconds around a flush often reached 10 to 20 ms,
and the two worst, at 137 and 174 ms, were near none. The first two pairs ran on that disk.
