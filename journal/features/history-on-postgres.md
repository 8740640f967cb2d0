# History on PostgreSQL

**The problem.** A commit's records must land in its own transaction, the database must refuse a commit that lacks them, and a table without history must not pay.
A look-up of one key in `leasehold.entries` also read every row: 970 ms for 200,000 in a trial as a new user.

## Decisions

The options that lost were reasoned about, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| What a row holds | One record, in columns | One version's records as the bundled store's bytes. That is smaller, but the view would parse them in PL/pgSQL, and an erasure rewrite them there |
| When the format rises | When a table first keeps its history. The migration only adds two empty tables | At the migration, which would restart all gateways of 0.8.0 together for a feature that may stay unused, and send a subscriber rows of tables that it lacks |
| A gateway of 0.8.0 after that | Every recorded call of it is refused | Refusing only its commits. Through it, a table seems to keep no history, and an erasure of arguments seems done |
| A commit that races the setting | No lock. A key's next commit is sent after the last has ended, so no gap can follow a record | A shared lock in every commit |
| Finding an erased key's partners | A partial GIN index on the array of partners | A table of mentions, which needs its own insert, purge and check of wholeness |
| Dropping old records | Deletes of 5,000 or 32 MiB, from a stored place | A partition for each period. Dropping one needs a lock that any report blocks, and each table has its own time |
| The view's index on `records` | The primary key, which holds a plain name as text. Other names are in hex, and have a partial index | A second index on the shown name, which is one more random insert for each record. The shown name as the key, which is not unique and changes with a dump into another encoding |
| The view's index on `rows` | A B-tree on the view's own expression, so no view is replaced | A hash index, in which a hot key's versions make one long chain under a long snapshot |

The B-tree bounds a name's length, so an escaped name is now cut at 2,600 characters. Otherwise a commit of a long name with a NUL would have been refused.

A record's filing time is never before that of its key's last one. So a clock that goes back drops nothing out of order, at the price of one look-up for each record.
A read hides whatever is at or below the horizon, so a slow commit that files behind the purge shows no gap.

Feeds were meant to read these records by their time of filing. They got [entries of their own](../postgres/feeds-and-timers-on-postgres.md).

## Figures

One store, with four connections and no coordinator, kept 500 commits in flight on PostgreSQL 18, with no standby and no autovacuum, on four cores of a busy host. It created 100,000 keys of 512 B, and then patched 8 B of them 200,000 times.
These are the database's microseconds of CPU, in three alternating runs.

| | To create a key | For a commit | Commits a second, in thousands |
|---|---|---|---|
| 0.8.0 | 56, 59, 64 | 24.0, 28.7, 31.9 | 93, 73, 57 |
| No history, and the index on `rows` dropped | 51, 47, 63 | 24.1, 25.0, 27.1 | 93, 87, 77 |
| No history | 60, 58, 67 | 25.1, 25.7, 29.2 | 90, 88, 72 |
| Another table keeps history | | 22.1, 31.1, 27.4 | 100, 66, 79 |
| This table keeps history | | 48.8, 47.9, 49.0 | 45, 46, 46 |

What history costs other tables is below this noise. The index on `rows` is paid by everyone: 4 to 11 µs for a new key, and 1 to 2 µs for a commit. A recorded commit costs the database nearly twice a plain one.

A record with an argument of 8 B and an undo of 23 B takes 222 B: 149 in the table, 65 in its key and 8 in the index by time. **That misses the goal of 200.** The row's header and the index entry alone are about 100.

In one run with 200,000 keys and a million records, all in memory:

| | |
|---|---|
| A key's last 100 records | 4 to 12 ms, and 20 ms the first time |
| One key in `leasehold.entries`, on a new connection | 1.6 to 1.9 ms, and 456 to 468 ms without the index |
| One key in `leasehold.history` | 3.5 to 4.7 ms |
| The purge, with no other load | 416,000 records a second |

A hundred million records were not tried. A key's records lie on different pages, so from a cold disk each costs a read.

## Under faults

One run of `lab run trades --store postgres --history` at 1,500 calls a second, with an owner and each gateway killed and two outages of the database, checked 90,752 operations and found no violation.

## Erasures that waited took every connection

Erasures take turns in the database, and each waited on a connection of its own. Behind one of 2.6 million records, writes to another table stalled for 1.4 s.
They now get a quarter of the connections, and the program that showed it passed three times.
