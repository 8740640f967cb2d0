# Moves that go on, and that make way

## The problem

[The last round's changes](backups-and-moves.md) showed no gain in `add-shard`. At full size, with 30 million rows on three replicas, it took 176 s. Five of those went on starting the new servers,
34 on the first twelfth of the share, and 134 on the rest. Four things were wrong.

| | How we knew |
|---|---|
| Pages had to arrive in the order of the records, so three of four readers waited once they were 8 MiB ahead | The twelfth passed 1.8 million records a second, and the rest 0.45 million |
| The target logged one uncompressed megabyte for each synced round | 52 pages a second, and 8 GB through each replica's log for 2.6 GB of tables |
| A new leader began again, and first waited for the target to delete all that it had got | By design. With a month of history a copy takes hours, which no leader is sure to last |
| On a saturated shard the changes came faster than such pages could take them | A tester's move of 656,000 records took 320 s |

## What carries the records

| Option | Verdict |
|---|---|
| Hand whole tables over | Impossible. Records are sorted by name, and keys move by hash |
| The source writes sorted files, the target's replicas fetch and ingest them, and only their names are logged | Not built. A replica that is behind, or replays its log, must then find a file that the others may have merged away, so a step could no longer be applied from the log alone. It would halve what the target writes |
| Sorted files through the log | Not built. They overlap the target's own keys, so RocksDB makes each a sorted run of its own and stalls at twenty. Files as large as a flush avoid that, but [save only a fifth](expiring-records.md#where-a-period-lives) of the writer's time, and go around the heads, the rows in memory and the indexes |
| **Compressed parcels through the log, 4 MiB of records to a round** | Chosen. The readers pack them. A crash needs no new rule, since the log is still all there is |

One shipment is under way at a time. A window of several would need the target to put them in order after a `Busy`, and one at a time already slows down with the target's disk.

We expected the target to be the limit for good. At the target's size it is not: a 37th shard takes one record in 37 from each source, so the scan is nearly all of the work. That costs 1.3 to 1.5 µs a record, spread
thinly over RocksDB's iterator and its Java binding. Only keys that begin with their position would avoid it, and that is a new layout for every kind of record.

## Going on under a new leader

| Option | Verdict |
|---|---|
| Compare digests of stretches with the target | Under load every stretch differs |
| Ask RocksDB what has changed since a sequence number | Those differ between replicas, and the database has no log of its own |
| Store the changed keys as records | Each write would cost three more, on every replica, and a format |
| **Every replica keeps the changes of the last few seconds in memory** | Chosen |

The copy goes in rounds of 2 s or 8 MiB of changes, and the source logs the start of each. A round reads on from a view of that moment, and its changes follow its pages. So no change waits for a frontier, and stretches
may be read in any order. The step also says what the target has confirmed and what is left to read. A replica that restarts rebuilds all that from the log. No view lasts longer than a round, so a move no longer keeps replaced records on disk.

Three things would have gone wrong without a rule of their own:

- The earlier leader may have sent a record that is since gone, and the new scan will not see it. So deletions are always sent, while a new value is left to the scan if that has yet to pass it.
- Its pages may still be on their way. The new leader has the target renumber the session, and sends nothing until it has logged a round.
- After `trust-disk` the target may hold writes that the source has lost, or lack pages that it confirmed. The source then forgets the copy, or the target refuses to go on.

With either of the first two rules taken out, six of `LongMoveTest`'s ten cases fail. The simulation's moves are too small to be resumed.

A partition's copy takes seconds and its replicas order their keys differently, so it starts again as before.

## Making way

The last round left this out on purpose, since shards are added when they are overloaded. Both are needed. While commits take over 15 ms at either end, the gap between reads doubles, up to 32 ms. But the scan always passes two records
for each that is written, or it could chase a growing history for ever. The signal had been the time of log entries, which a move's own large entries would have raised, so it is now that of commits. Backups use it too.

**We had no disk of 125 MiB/s.** At the longest gap a scan reads about 40 MB a second of tables, and the target takes at most 30 MiB of records. That is arithmetic.

## Measured

On four busy cores, with 4 million rows and one replica at each end, the two moves took 5.4 and 10.8 s before, and 4.4 and 10.2 s now. There the cores are the limit, and the scan uses most of them.
With three replicas at each end, and a load with ids and history that saturated those same four cores, the first move ended within 38 s of the servers' start and the second had not after 30 more. No change was timed alone.

**The new copy has not been timed at 30 million rows, nor on a quiet machine, so no gain in time has been shown.** The target's one writer takes 1.4 µs a record, which is 42 s at that size, so we expect 60 to 70 s in all.
If that is so, the next step is to write parcels to RocksDB from several threads. A backup now reads six stretches at once in place of four, which was not timed either.

## At 10 million rows

One run on a quiet machine, with [larger reads](backups-and-moves.md#larger-reads), cold files and 8 cores at each end, took **40 s**, where the earlier moves had taken 63 s. Two went on the command's start, 14 on the new servers' start and the first twelfth, and 24 on the other 9.6 million records.
Three times the rows would take about 110 s, so **the 60 s are still missed.** A run at 30 million was cut off by its time limit before the move ended.

The guess above was wrong. The target's writer took 14 s of CPU, and the source's readers and writer 80 s, for two passes over 20 million records and the start of a restart's scan. So the source's scan is the limit, at up to 2 µs a record.
The first twelfth costs a whole pass. Leaving it out would save a quarter of the time, but it is what lets a new shard compile its code under a small load.
