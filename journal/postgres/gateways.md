# Store gateways

At 750 operations a second a member, no two of its commits share a batch. With 32 members PostgreSQL used 2.4 cores behind Leasehold 0.3.0, and 2.7
alone. A call costs the database about as much as 30 more rows do, so the cure is to batch across the fleet.

Unless it says otherwise, a figure here is a single run on a 32-core machine with a load average near 90. Times are therefore too long, perhaps twice.

## How members find a gateway

| Option | Verdict |
|---|---|
| List them as a shard in the layout | A member of 0.3.0 with `store(...)` refuses a cluster that has shards, so no rolling switch |
| Keep them in the coordinator's log | A new log step, and a command for each change, for what is only advice |
| **Each announces itself twice a second** | Chosen. Starting one adds it, and no coordinator restarts |

A member calls them as a replica group in which every healthy replica claims to lead. So failover is the existing code: probes after 100 ms of silence.
A gateway whose own requests are stuck answers no probe. Otherwise members would hop between gateways for as long as the database is away.

Hashing keys over all gateways would multiply the calls by their number. So the fleet uses the longest-serving one, and one more for each 200 members.
That number is a guess from the 46,000 round trips a second that one machine manages; it was not measured. A failover scatters members, so each asks
every 5 s where it should be, and goes there if a trial read is answered.

With 4 members at 4,000 a second, each of two gateways was killed, paused and cut off in turn. No call failed, and the longest took 90, 120 and 121 ms.

In 0.5.0, with `trades` at 20,000 a second on 8 cores, it was 249, 180 and 117 ms, again with no error.

A gateway has no rule of safety of its own, and so was at first left out of the simulation. But it repeats and delays commits, also after their member has given up.
Now one seed in six has one to three gateways. Shards that the coordinator does not list play the database, so the simulation covers the gateway and the route to it, and none of the SQL.
5,000 such seeds found nothing. A gateway that calls a rejected commit landed, or drops a read's wait, fails within 400 of them.
One that answers probes while it is stuck fails no scenario there.

The audit ran eight times on 0.5.0's PostgreSQL store, with 14 crashes of the database, 3 promotions and 4.0 million answers, and found no wrong one. Two of those runs shared a machine
with a load average of 90, and 24 of their calls ended late; those that were printed, by 0.5 to 0.75 s. Both seeds were repeated on cores of their own, and had no late call.

## One statement, not a loop

The earlier comparison of these ([postgres-store.md](postgres-store.md)) found a tenth between them, because each member's batches were tiny. With shared
batches the rows matter. A profile of the loop showed mostly the setting up of each `UPDATE`, which also parses the generated column's expression.

CPU of the server process for one call, in µs. One connection, 100,000 rows of 512 B, 16-byte patches, a synchronous standby, data in memory:

| Rows in a call | 1 | 16 | 100 |
|---|---|---|---|
| Commits, a loop (a56f4b3) | 852 | 1,762 | 5,971 |
| Commits, lock and then update by `ctid` (39764e1) | 630 | 1,118 | 3,305 |
| Claims, a loop | 605 | 2,199 | 8,111 |
| Claims, the same way | 800 | 1,199 | 3,524 |
| Reads that write nothing | 225 | 684 | 1,884 |
| The same, as a prepared statement | 174 | 366 | 1,125 |

The standby and the log's sender add about 400 µs to each call that writes. What is left for each call is flat in the profile. So batches are spaced:
1.5 ms for commits, 3 ms for claims and 0.4 ms for reads, but only while they are shared. Those three numbers were reasoned, not tuned.

A single `UPDATE` with no locking statement would be cheaper for commits of one key. But what it leaves over must be retried holding its locks, out of
order, and commits of several keys need a second path. One path was kept. Claims and commits in one call would save a sync, and were not tried.

Prepared statements gain most for reads, probably because answers then come in binary and not in hex. Gateways use them. Members do not by default, since the
manual of 0.3.0 promised that any PgBouncer works.

## Reads that wait for no disk

A member now answers a key's first read from the store, so those reads set the p99. Each used to write a row and wait for the standby, for two reasons.

- **The row may not be on the standby yet.** One that was visible in the snapshot of an acknowledged call is. The snapshot that proves a row
  [old](../replication/long-snapshots.md#a-rows-age-with-no-wall-clock) is such a one.
- **The server may have been deposed.** If the standby took a call sent less than 200 ms ago, it had not been promoted then. And a server that is new to
  the data sleeps 300 ms before its first commit. So nobody has committed elsewhere.

The sleep is in the database, so it also binds members of 0.3.0, and works through a pooler. Any other read takes the old path. With the 200 ms taken out,
`aDeposedPrimaryAnswersNoReadOnceItsSuccessorHasCommitted` fails.

## One batch of commits at a time, or three

[gateway-batches.md](gateway-batches.md) has what came after this section and the next.

With one out, a commit waits for half of the batch before it and then for its own, and each is two syncs in a row. Both builds and PostgreSQL alone ran at
the same time on the same disk: `tidewater`, 20,000 keys, 30,000 a second (4,000 for PostgreSQL alone), 25 s.

| | Write p50 / p99, ms | Median over PostgreSQL's | The database's cores |
|---|---|---|---|
| One at a time (bdd66b2) | 8.8 / 28 | 2.4 | 0.78 |
| **Up to three, 1.5 ms apart (51a6614)** | 6.9 / 21 | 1.9 | 1.28 |
| PostgreSQL alone | 3.6 / 12 | | |

The median had to be under twice PostgreSQL's, and the CPU had room.

## Against PostgreSQL alone

These ran on 8 cores of their own, with a synchronous standby and a checkpoint every minute, on a disk that others used. The fleet's 96,000 a second came
from 4 members, since 128 do not fit; the gateway sends the database the same calls either way. The database used 2.3 cores (1.8 with one batch at a time).
Alone it used 3.3 for 24,000 a second, and 11.9 for 96,000 from 128 members on 32 cores with no standby.

**The sustained rate misses by far.** PostgreSQL alone held the loose limits at 80,000 a second, the highest rate tried. Through gateways 96,000 held, and
120,000 did not: write p99 was 81 ms. At 240,000 there was still no error, on 6.3 cores, with a write p99 of 225 ms. So the limit is the tail, not the CPU.
Those steps were 15 s each, a minute after a cold start. The cause was not found. Suspects are the full pages that each claim and commit logs after a
checkpoint, the claims of keys that are still cold, and the shared disk. `trades` and `logins` were not compared.

## What went wrong

- A commit that held a key twice, once with a claim, could pass its checks and then be written in part. The contract test caught it before it landed. Such a
  commit is now rejected without a call.
- A resent commit cut its batch short at the repeated key. It now only waits for the next.
- From cold at 300,000 a second, writes fell to about 1,000 a second (55f4460, 16 members, 2 million keys). I blamed the gateway's queue of abandoned
  requests, and bounded it by age. That was not the cause: in a rerun with 8 members the queue was mostly 1,000 to 5,000 long, the gateway answered up to
  130,000 requests a second, and writes collapsed all the same. They seem to starve before they reach the store.
