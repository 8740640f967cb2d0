# The Raft library, and what had to be replaced in it

## The choice

The coordinator and the store need the same thing: a synced, replicated log with snapshots, fast enough for 100 MB/s.
SOFAJRaft 1.4.1 was picked before this code was written, over MicroRaft and Ratis, because it refills a wiped follower,
streams snapshots as files, and lets the transport decide which votes count ([restart-rule.md](restart-rule.md)). The
other two were not measured again here. Only JRaft's consensus core and snapshot copier are used.

| JRaft's part | Replaced by | Why |
|---|---|---|
| Bolt transport | `RaftLink`, `RaftCalls` | One TLS set-up and one Netty for the product, and a place for the restart rule. |
| RocksDB log | `FileLog` | Entries are written once and dropped in order, so compaction only adds stalls. |
| term and vote file | `VoteFile` | JRaft only logs a failure to save a new term. Ours stops the replica. |
| timers | `RaftTimers` | See failover, below. |

All figures come from a 32-core virtual machine that other builds and benchmarks were loading (load average 17 to 40),
with three replicas on one disk. They are single runs. `LogBench`, in the server's tests, drives the log alone.

## A round costs the same, whatever it carries

This is how 0.3.0 ran. For the threads and the pacing since, see [raft-rounds.md](raft-rounds.md).

| Entries a second | Size | Cores: leader, each follower | p50 / p99 ms |
|---|---|---|---|
| 2,000 | 4 KB | 0.79, 0.55 | 0.75 / 1.6 |
| 2,000 | 50 KB (100 MB/s, through snapshots) | 0.82, 0.58 | 0.80 / 1.3 |

These are the last five-second windows, after the JIT settled; the first had a p99 of 9 and 19 ms. I expected copies and
checksums to matter, and had planned direct I/O. Twelve times the bytes cost almost nothing. The cost is about 1 ms of
CPU for each round, in wake-ups and syncs, so the only thing worth tuning is the number of rounds.

At 8,000 entries of 12 KB a second:

| Entries go to Raft | Cores, all three | p50 / p99 ms |
|---|---|---|
| at the end of every turn (as in 4584782) | 3.2 | 0.98 / 6.6 |
| when the round under way ends, or after 2 ms | 2.1 | 1.60 / 5.1 |
| the same, and at most once a millisecond | 2.0 | 1.60 / 5.4 |

In the whole product (`lab run tidewater`, 4 members, 20,000 keys, 2 shards, 100,000 operations a second, 6 s measured,
load average 58 to 155 from other work), a follower's two applying threads woke for every round too. Now it learns of
commits every 10 ms.

| | Cores of the six store replicas | Write p50 / p99 ms |
|---|---|---|
| no pacing but the shard's own two entries in flight | 4.85 | 1.9 / 9.3 |
| wait for the round under way; followers apply every 10 ms | 3.45 | 2.1 / 5.0 |
| **the same, and rounds at least 1 ms apart** | 3.18 | 2.4 / 5.5 |
| the same, 2 ms apart | 2.40 | 3.6 / 7.6 |

The last row is the cheapest, but leaves too little of a 10 ms limit. `LeaderTerm` now keeps only the gap; see
[wake-ups.md](../speed/wake-ups.md#rounds-of-replication).

Two hops were avoided from the start, and not measured apart. Answers to appends run on the Raft thread instead of a pool,
and so does the sending of new entries (`RaftPool`). Raft has a thread and a port apart from the role's: sharing them would
save one more hop, but a role that restores a snapshot would then miss heartbeats.

## Failover

From the signal to the next commit, at 1,000 entries a second, with an election timeout of 600 ms, six times each:

| Timers | kill -9 | SIGSTOP |
|---|---|---|
| JRaft's, with its default random delay of up to 1 s | 761 to 1,332 ms | 930 to 1,768 ms |
| **ours** | 662 to 725 ms | 628 to 723 ms |

JRaft looks for a silent leader once for each timeout, so a short stall and a long patience cannot be had together. Ours
look every 50 to 150 ms and keep the whole 600 ms of patience. A timer that fires late waits 200 ms more before it acts,
since then it is this process that was stalled.

## The log's files

Files are filled with zeros ahead of use and then reused in place, so a sync changes no metadata. Nothing is renamed or
deleted. Every cut of the log (a follower's conflict, an installed snapshot, a restart) begins a new file whose header
overrides the older ones. That leaves one atomic sector write where there would have been three crash protocols.

Each record names the first index of its sync. A broken record with no later sync after it is a torn write, and is
dropped. One with a later sync after it is damage, and stops the replica. On a 40 MB file system that filled up, a
replica stopped with "No space left on device", and led again once there was room.

A wiped follower of a real shard copied a 671 MiB snapshot and the log after it, and had caught up, in 5.4 s.

## What reading JRaft's source turned up

| It does this | So |
|---|---|
| Reads the whole previous entry from the log for its term, before every append | `RecentEntries` keeps the last 2 MiB. |
| Refuses an entry when a queue is full, and accepts the next | `LeaderTerm` never fills a queue, so a role's entries have no gaps. |
| Applies a deposed leader's entries without their callbacks before it reports the loss of leadership | `RoleHost` ends the term at the first such entry. |
| Forwards a follower's read-index request to the new leader, and reports success | `RaftCalls` refuses to send it. |
| Lets a leader grant a pre-vote against itself | `RaftLink` refuses it. |
| Keeps a follower's entries on the heap until they are applied, without limit | `RaftLink` answers "busy" while the role is 32 MiB behind. |
| Grows the buffer for a piece of a snapshot by 1 KiB at a time, copying it each time | Its step is set to a whole piece. |
| Gives a snapshot's copy five minutes, whether it is slow or its request was lost | The request is repeated each second, with no limit. |
| Ignores a failure to flush a copied file | `Snapshots` checks every file's size before it is used. |
| Does not wait for a cancelled copy, which then deletes the next one's folder | `RaftPool`'s tasks cannot be cancelled. The churn test's log showed the interrupt. |
| Confirms a read index with the new replicas alone while a change of replicas is uncommitted, when the old ones can still elect a leader | `LeaderTerm` counts no confirmation in that stretch. It needed a replaced server that was not dead, and was found by reading. |
| Creates the snapshots folder without syncing its name | `Replica` creates it first. |
| Sends heartbeats whatever the state machine does | After 4 s without a turn of the role, `RaftCalls` sends nothing, so the others elect a leader and this replica wins no vote. |

For that last row, exiting was rejected because one overload could then end all replicas together. A transfer of
leadership was too: one that times out starts the same term a second time, which `RoleHost` does not expect, and the
stuck replica could win the next election.

## Still open

- A heartbeat waits behind the entries sent before it. An entry that takes the network more than about half a second
  (20 MiB at 300 Mbit/s) can cost an election.
- The copy of a snapshot is not rate-limited, beyond having one 512 KiB piece in flight.
