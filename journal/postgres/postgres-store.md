# The store on PostgreSQL

This is the store of 0.3.0. [gateways.md](gateways.md) and [long-snapshots.md](../replication/long-snapshots.md) replace its loop, and its waits for reads.

All figures are single runs on a shared 32-core virtual machine, with PostgreSQL 18 and a synchronous standby on the same
disk. Differences under about 20% are noise.

## One procedure call a batch, with the commit inside it

A member can be paused at any instruction, and must then block nobody. That rules out a transaction of several round trips,
but one statement in autocommit is not enough either. The server commits only when it reads the protocol's Sync message,
and it sends the result first. A member paused before its last five bytes, or one that stops reading a large answer, would
hold its row locks for as long as it slept. A procedure can `COMMIT` before it returns, so no lock outlasts the server's own work.

## Every answer waits for the standby

PostgreSQL hides a commit until the standby has it, with two exceptions: the wait is cancelled, or the server restarts. The
commit is then visible on the primary only. A resend that found "already landed" would write nothing, wait for nothing, and
acknowledge something that a promotion loses; a read or a claim would show it likewise.

So every transaction writes something (at first an empty log message, now
[its call's number](../replication/silent-losses.md#postgresql-promotes-a-standby-that-is-behind)), and thereby waits for the standby behind all that it saw. Polling
`pg_stat_replication` would need a privilege and a second round trip. A cancelled wait still reports success, with only a
warning, so any warning makes the member resend. The price is that reads stop while the standby is away.

Each rule was taken out once:

| Taken out | Test that then never finished |
|---|---|
| the log message | `aCommitCancelledWhileItWaitsForTheStandbyIsShownToNobody` |
| treating a warning as no answer | the same |
| `COMMIT` inside the procedure | `aMemberPausedInTheMiddleOfABatchBlocksNobody` |
| sorting a batch by key | `membersThatFightOverRowsInEveryOrderNeverDeadlockOrSplitACommit` |

## A loop of UPDATEs, or one UPDATE from an array

The store alone: 16 members in one JVM, 400,000 keys, skewed single-key commits of 512 B, one in 20 with a receipt, open
loop, 8 s a step, load average 12 to 22. The driver was a throwaway program. Cores are the primary's and the standby's.

| Offered commits/s | Loop: achieved, p50 / p99 ms, cores | One statement (682f0f3) |
|---|---|---|
| 50,000 | 50,141, 3.9 / 19, 7.5 | 50,127, 3.9 / 15, 7.5 |
| 150,000 | 150,329, 4.2 / 24, 10.2 | 150,326, 5.0 / 33, 9.1 |
| 500,000 | 486,609, 102 / 425, 14.6 | 501,421, 27 / 125, 12.0 |

An earlier run of the loop had a p99 of 152 ms at 150,000, and reached 324,000 when offered 400,000.

The guess was that the loop would cost twice as much. It costs a tenth more at the rate that matters, because the cost is
mostly for each batch, not each row: ten times the rows took twice the cores, and the profile is flat, with a third in the
kernel. The loop stays. It takes locks in the order of the keys by construction, where the single statement depends on the
planner's choice of join, and it serves commits of several keys as well.

## Smaller decisions

- **No indexed column changes in a usual commit.** The first draft indexed empty rows by their newest request's time. That
  column changes with every commit, so although the index was partial, every commit would have written to the primary
  key's index. Now the indexed column is null while a row has a value, and 90% of the updates above stayed on their page;
  most of the rest were first writes.
- **Purged rows leave two floors,** the highest epoch and the highest version, which stand in for every absent key. Claims
  share an advisory lock that a purge takes alone, so no row goes between reading the floors and finding it absent.
- **A direct read always waits the whole window.** The age of a commit could come only from the server's wall clock, and a
  jump of that would make a read stale.
- **A restore changes a token that every batch checks,** and moves the horizon to the present. Otherwise a member from
  before it could write on top of rolled-back rows, and a retry whose receipt was lost would run as new.

## Under faults

`trades` with 4 members ran through owners killed and paused, a promotion, crashes of the database, everything killed at
once, and `mixed`: 1.6 million operations checked in three runs, and no violation.

## Why it missed twice PostgreSQL alone

`tidewater`, 16 members, 2 million keys. I expected the procedures or the single commit lane to be the cost. But the profile was flat,
99% of updates stayed on their page, and a commit wrote 320 B of log. Write p99 second by second showed two kinds of stall instead.

| Set-up | Rate | Held for | Read / write p99, ms | Write p99 by second |
|---|---|---|---|---|
| Release 0.1.0 | 480,000 | 8 s | 104 / 227 | 200 to 260, evenly |
| `wal_init_zero = off`, and two commit lanes | 480,000 | 8 s | 326 / 635 | It then collapsed |
| Log files made beforehand (calm host) | 480,000 | 8 s | 16 / 39 | 16, with spikes to 67 |
| The same | 480,000 | 30 s | 76 / 190 | 40 to 90, and up to 426 about every 6 s |
| **And the purge mended** | 480,000 | 30 s | 8.1 / 33 | 17 to 56, with no spikes |
| | 600,000 | 30 s | 4.2 / 23.8 | 14 to 36 |

The host was busy in all but one of these, so the shape of the stalls says more than their size.

- **New log files.** Both servers stop all commits to fill and sync each one. That was the lab's new database, and
  [held back the peer too](../speed/peers.md#a-new-server-is-a-slow-one).
- **The purge scanned the whole table.** The spikes had its period. One `EXISTS` ran between two transactions, and so without the
  settings that forbid a scan. From the sixth call on the planner took its generic plan, which expects a third of the rows to match.
  So every member read 2 million rows every 5 s, on the lane that carries its claims. A test now counts the rows scanned: 100,000
  before, none after. I had first blamed autovacuum, and switching it off did not help.

The mended procedure takes the same calls, so a member replaces it in place, and the format stays 1.

600,000/s held the loose limits on 18.9 cores, with no violation in 49 million operations. That is 2.2 times the 270,000 that
PostgreSQL alone held, with no standby. It is one run, whose lower rate missed, and the peer's figure is a lower bound.

## Read against the sources

PostgreSQL's `syncrep.c` and `xact.c` at e2c812f1475, and the driver at 3a699d57d.

| Assumed | Found |
|---|---|
| A transaction that wrote waits for the standby, before others see it | Yes, if it has an id and wrote to the log. The row in `lanes` gives it both |
| A cancelled wait warns, and `client_min_messages` still applies then | Yes: settings are undone after the wait |
| A server process that is ended while it waits acknowledges nothing | Its warning has code 57P01, which a member would pass over, but it then sends nothing more. Now tested |
| The wait holds from the server's first moment | **Only since 2e57790836c** of April 2025. The manual now says so; members do not check |
| A silent server is dropped after 5 s | **Only while reading.** A large batch to a server that had stopped reading blocked its lane until the test's two minutes were up |
| `abort` returns at once | It only closes the socket, which with TLS should wait for a blocked write. It now runs on another thread. Not tested with TLS |
| The statement that halts a database reaches the server that was behind | **Not through a pooler.** It could halt the new primary, so it now checks again |
| An outage at the start is told from a refusal | **Not three of them:** too many connections, a broken TLS handshake, and any behind PgBouncer |

Each of the three faults in the member has a test. For the blocked write, a watchdog that aborts the connection would itself block
with TLS, and a socket factory cannot be put into a user's `DataSource`. So a statement over 32 KiB, which may not fit the socket's
buffer, runs on a helper thread that the lane can give up on. Smaller ones pay nothing.

## What an operator does to the database

An independent check of 0.4.0 found one wrong answer and four outages here. No speed was measured for these changes.

### A rewritten table looks empty

`ALTER TABLE` writes every row anew under its own transaction id, so an earlier snapshot sees none. `read_old` was `STABLE`: it kept the snapshot of
the query that called it, waited for `finish_upgrade`'s lock, and then answered "absent". `lacks` was `STABLE` too, so a rewrite of `calls` could have
looked like lost writes. `VACUUM FULL` and `CLUSTER` keep old versions, and were safe.

| Option for `read_old` | Verdict |
|---|---|
| Make it volatile | Mends only `READ COMMITTED`. At a higher default level the snapshot belongs to the transaction |
| Make it a procedure that sets the level | A commit more in each read, and running processes of 0.4.0 call it as a function |
| **Compare the table's file in the snapshot's `pg_class` with its present one** | Chosen. One more look-up for each batch, at any level. If they differ, the read takes the durable path |

`lacks` is now volatile, and is only called at `READ COMMITTED`.

The procedures live in the database, so replacing them mends running processes of 0.4.0 too. The format stays 2, since a 3 would refuse those at their next
start. The function `revision` keeps an older build from putting its own procedures back.

### A generated column in the primary key

PostgreSQL 18 refuses to update a published table whose replica identity has a generated column. `REPLICA IDENTITY FULL` includes that column, a
unique index on the key alone would undo [the eras](../replication/long-snapshots.md), and one with the version would be written by every commit. So `era` is now an
ordinary column that `commit_2` sets. Nothing depends on its value but speed: a new row starts at 0, and a call that is under way during the change
leaves it as it is.

An ordinary column can be added with no rewrite, and I first meant `finish_upgrade` only to build the new index. But an index that is built over chains of
updated rows is marked `indcheckxmin`, and the calls that waited for it would then scan the table once for each key. That is from how PostgreSQL
is known to work, and was not tried under load. So it runs `CLUSTER` first, which also lets a dump that began earlier see every row.

### A lock that waits holds up everybody

The migration's `CREATE TRIGGER` queued behind a vacuum, and every write behind it. Its `CREATE INDEX` on the receipts could do the same. A
`lock_timeout` alone would stall the fleet at each try by each process, for as long as a report runs. So `lock_rows` first watches `pg_locks` until
the transactions that hold the table have ended, then waits for a vacuum in a mode that blocks no call, and only then asks for the table, for 250 ms.
What fails is tried again in the background. The index is always built concurrently.

### Warnings and poolers

- Any warning counted as no answer, to catch the one about a cancelled wait for the standby. Its code is the general one and its text is translated, but
  the server also sends its source file, `syncrep.c`. A warning without a file still counts.
- The driver takes `in_hot_standby` from the greeting, which PgBouncer repeats from memory. `Primary` now tries the hosts itself, and asks each server.
- Gateways prepared statements, which PgBouncer passes on by default only from 1.24. Switching them off after the first error was rejected, because
  before any error a statement's name can lead to another client's statement. A pooler is known by the process id in its greeting, which is not the server's.

## Not settled

- Since batches are the cost, 3 ms between the starts of a busy member's batches should save much CPU at middling rates.
  The one attempt to measure it was starved of CPU, so it is not in.
- No measured run has included a checkpoint.
