# Feeds and timers on PostgreSQL

## A feed from which nothing is missing

**The problem.** Transactions take their numbers in one order and commit in another. A reader that goes on from the highest number that it has seen skips an entry whose commit was slow.
The options that lost were reasoned about, and not built.

| Option | Verdict |
|---|---|
| Read only what is some seconds old | A guess. A commit can wait for its standby for as long as it likes |
| Transaction ids, up to the oldest that still runs | Any long transaction that has written, in any database of the server, stalls every feed. The ids do not survive a dump |
| A snapshot as the cursor | Never stalls, but has no bounded size, and does not survive a dump either |
| Logical decoding | Needs `wal_level`, a privilege and a slot, which holds the log back while nobody reads |
| One lock that commits share and a reader takes alone | All commits queue behind the reader, which waits for the slowest |
| Seal a time of filing, as was planned with history | A time comes from two clocks, and one that is ahead drags the seal along. It also needs the same wait |
| **Rounds** | Chosen |

A commit takes a shared advisory lock on the open round, and then checks that it is still open. A reader opens the next round, commits that, and takes the old round's lock for an instant. PostgreSQL releases a
transaction's locks only once it is visible, so the old round is then complete. A commit only *tries* its lock, which fails only if a newer round is there to join. So it never waits.

- A reader may die between opening and waiting. So whoever opens a round first waits for the one before the last.
- The new round is committed without waiting for the disk. The reader's own call follows it in the log, and is answered only once the standby has that. So a promoted standby has every round that a cursor has seen.
- Within a round, entries are ordered by their key's version. That keeps each key's order with no counter that commits would share.
- A round is no lower than the time in microseconds, and `after_restore` opens one. Only there does a clock matter: a cursor that outlived a restore must lie before what is filed next.

`FeedRoundsTest` holds a commit open while later ones overtake it.

## Timers that have run

**The problem.** Due timers are read from the head of an index, and deleted there. Their entries stay until a vacuum, and under a long report each must be looked up in the table again, by every read.
A reader cannot just go on from where it was, since timers are put with times in the past.

| Option | Verdict |
|---|---|
| Always start at the head | Measured below. It gets slower for as long as the report runs |
| File a past timer under the present time | Loses the order of times, and needs rounds too. Not built |
| Keep the floor in each process | A gateway that starts during a report would begin at the head, perhaps for longer than a call may take. Not built |
| **A floor and its snapshot in the database** | Each timer notes its transaction. A read lowers the floor to the earliest timer that the snapshot lacked, which an index finds, and then raises it to the first that waits. Another server ignores the note |

A timer that is due and cannot even be put off, since its key is out of reach, holds the floor down meanwhile.

## Figures

One store with eight connections, and PostgreSQL 18 with no standby and no autovacuum, shared four cores of a busy host. There was no coordinator, gateway or member. Commits patched 8 B of 100,000 keys of 512 B.
Each row has three runs in one process. CPU is the database's.

| Feed, entries of 600 B | A second, in thousands | CPU for each, µs | From sending to reading, p50 / p99, ms |
|---|---|---|---|
| Commits, with no reader | 43, 67, 73 | 52, 44, 45 | |
| Reading that backlog | 195, 245, 245 | 3.9, 3.8, 3.9 | |
| Both, polled each 100 ms | 64, 64, 60 | | 89 / 194, 79 / 224, 80 / 198 |

Each key's versions were checked for gaps. **100,000 changes a second were not reached:** the commits alone filled the four cores. An entry takes 851 B with its indexes, the purge drops 264,000 a second, and a poll of 16 idle parts costs 3 ms.

| 20,000 timers a second, among 10 million, polled each 50 ms | Late, p99, ms | One read, p50, ms | CPU for each, µs |
|---|---|---|---|
| No report | 75, 69, 76 | 6, 5, 7 | 57, 53, 66 |
| During one long report | 79, 101, 117 | 7, 7, 7 | 82, 86, 102 |
| The same with no floor, in turn with those | 565, 837, 1,083 | 175, 220, 234 | 115, 142, 153 |

Each run lasted 5 s. The 10 million were put at 132,000 a second, and take 309 B each with a body of 30 B. A million that fell due together had all been committed after 22 s, in one run.
