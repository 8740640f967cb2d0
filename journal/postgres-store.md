# The store on PostgreSQL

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
[its call's number](silent-losses.md#postgresql-promotes-a-standby-that-is-behind)), and thereby waits for the standby behind all that it saw. Polling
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

## Not settled

- **Twice PostgreSQL alone is not shown.** Two runs of `tidewater` at 400,000/s with 16 members and 2 million keys, at a
  load average of 40 to 80, collapsed when the full rate met cold JVMs, and were still recovering when they ended, with no
  wrong answer. The bundled store did the same that hour, but the cause was not confirmed here. On six shared cores with 4
  members, Leasehold on PostgreSQL with a standby served 60,000/s on 3.1 cores (p99 66 / 147 ms for reads / writes), and
  PostgreSQL alone, with none, 30,000/s on 2.7 (13 / 18 ms).
- Since batches are the cost, 3 ms between the starts of a busy member's batches should save much CPU at middling rates.
  The one attempt to measure it was starved of CPU, so it is not in.
- `wal_init_zero = off` gave p50 / p99 of 6.2 / 19 and 6.5 / 15 ms at 150,000. It needs more runs, on the peer too.
