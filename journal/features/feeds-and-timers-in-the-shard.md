# How a shard keeps feeds and timers

Both are attachments to a commit, [as history is](history-in-the-shard.md). What is new is that they are polled many times a second, and that timers are deleted one by one.
The figures are of one replica's state on RocksDB, with no Raft, sockets or members, on four virtual cores of a busy machine, with the files in the system's cache.
Options without figures were reasoned about, and not built.

## Reading beside the write buffer

A shard writes to a hash table of up to 256 MiB, which knows no order.

| Option | `FeedBench`: p99 from offer to reading, at 100,000 entries of 600 B a second; alternating runs |
|---|---|
| Drain the buffer before each read, as a scan does | 3,445, 2,718 and 3,114 ms, and it fell behind |
| Freeze it and filter all of its keys, as history does | Each poll would be linear in the buffer: history measured 22 ms for 200,000 writes |
| A sorted map of objects beside it | Millions of objects that live for seconds, which the buffer exists to avoid |
| **An array of the records' places, sorted on the reader's thread** | 155, 370 and 211 ms |

The first row is the chosen code with `whenDrained(false, () -> true).join()` at the start of `readSorted`.
In the chosen one a commit with its entry takes 3.6 to 4.2 µs of the shard's thread, and 14 to 16 µs of the process. A reader from the oldest gets 480,000 to 750,000 entries a second.

## The feed

The plan was an index over history's records. But those hold backward deltas, so a consumer would get no values, and events must work without history.
The log is cut too soon, and does not move with keys. So a feed is a log of its own, with history's settings and periods, and a small second record for `erase` to find an entry by.

- A counter would do as the order until a shard goes back to an older disk, and repeats numbers that cursors have passed. So serials keep up with the commits' times.
  That alone was a guess: one time in the future before the loss left cursors ahead, and once the serials had passed them, readers skipped new entries untold.
  The fact is that a loss needs all members stopped. So the shard notes where each newer member first filed, and a cursor names the newest that it has seen.
  A newer one before the cursor shows both the loss and where to go on. The group's own history would serve too, but a role does not know it.
  [Moves carry those notes](feed.md#a-readers-first-place).
- After a move one shard has two shards' serials, which may tie or interleave across periods. The key's position breaks ties, and a page merges the periods.
- "Told if the cursor is below the highest serial dropped" would repeat for ever after a merge with a shard whose serials are ahead. Moving the cursor up to there would skip
  live entries. So the cursor also holds the number of drops that it has seen.
- A poll does not wait for prepared commits. A reader that waits has them aborted after 100 ms, and one shard's outage would stall the others' feeds and timers.

## Tombstones

Every timer that runs leaves a tombstone at the head of the queue, just where each poll starts. One lower bound fails as soon as one timer is stuck, and timers that are due
in the past are normal. Range deletions would have to be ordered against the buffered writes. So each leader remembers up to 256 *gaps* of each queue, which searches found empty and puts cut.

`TimerBench` has 10 million wait. A million fall due together, and then 20,000 a second for 10 s, polled every 50 ms.

| | With gaps, two runs | With `beginSearch` returning none, one run |
|---|---|---|
| The million | 10.3 and 13.6 s | 13.1 s |
| The first read over their tombstones | 0.5 and 0.7 s | 0.8 s |
| Afterwards: late by, median and p99 | 41 and 419 ms, counting that first read; 44 and 61 ms without it | 1,339 and 1,771 ms |

Each tombstone is still stepped over once, and once more by a new leader. So after such a burst or an election, timers can be that late once.
A timer takes 79 B on disk. To set one takes 6 µs of the shard's thread, and to run one 9 to 17 µs. Each includes a look-up in RocksDB, which could be prefetched.

## Sending to another key

| Option | Why not |
|---|---|
| Keep the timer at the sender, and run it as a transaction of both | A guild's thousand payments would each take the guild's key |
| An outbox that shards relay | Needs sequence numbers between shards, which must survive moves |
| **A write with no version, in the sending commit** | Chosen. Commits that span shards needed no change |

A late copy of an ordinary part is refused by its version. A part with only deliveries has none, so late copies of its prepare and its finish would bring back a timer that had run.
A mark that expires would rest on time. One floor for each home would refuse a home that has lost its log for good. `Delivered` keeps the last 4,096 such attempts, and spans of the older ones.

## Without either

`ShardBench` on 300,000 keys, the last round of patch commits, alternating:

| | 0.8.0 | With history, feeds and timers unused |
|---|---|---|
| Leader, µs | 1.36, 1.35, 1.40 | 1.52, 1.57, 1.40 |
| Follower, µs | 1.03, 1.03, 1.05 | 1.15, 1.18, 1.09 |
| Leader, B allocated | 1,793 to 1,825 | 1,514 to 1,546 |

So it is not quite free: about 0.1 µs, where a real leader takes 4 µs for a commit. The likely cause is the further passes over a commit's writes; that was not profiled.
No thread starts, and no byte is added to a message or the log.

## Erasing a key's timers

An erasure must find its key's names, and the write buffer knows no order. At first it asked the readers' thread and waited, so the whole shard stood behind any poll, which after a burst takes 0.5 s.
A mark, as history has, would be a new stored form that every poll must check. A second sorted index would still have the shard wait for a sort.
Now each buffer chains the places of its names by a hash of their key, at 8 B a name. The shard's thread walks one chain of each buffer and makes one seek in RocksDB, as it makes one look-up to set a timer.
