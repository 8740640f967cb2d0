# A cluster knows its own PostgreSQL database

In 0.3.0 the database recorded its cluster, but the cluster did not record its database. A member whose URL named an empty one created the
schema there, joined, and served the fleet "absent" for every key. A copy of the right database passed every check as well.

## What the coordinator remembers

| Option | Empty | Old copy or lagging standby | Copy made a moment ago | Verdict |
|---|---|---|---|---|
| A random id, stored in both | caught | missed | missed | Too little |
| PostgreSQL's system identifier | caught | missed for a base backup | the same | It also changes with `pg_upgrade` |
| Timeline and log position | caught | missed once the copy has written as much | missed | And it means nothing after a logical restore |
| **One recent call, renewed each second** | caught | caught | caught, by waiting for the next | Chosen |

Calls were already recorded in the database, so that a running member could notice a loss. The mark is one of them. It is replaced by
compare-and-set, and only by a process whose database has the mark before it, so the marks form one chain. The coordinator sees only bytes.

- **One writer.** Every process reads the mark each second, and renews it only if it has not changed since. Otherwise 400 members would append
  400 entries a second to the lease log.
- **A fresh copy has the mark.** My first design accepted it. The stray then renewed the mark, and the real members found that their own database
  lacked it and halted it: the wrong side lost. So the mark also names the running server. A newcomer that finds another one waits up to 2.5 s for a
  renewal, which lands in the original and not in the copy. The usual start waits for nothing.
- **A restore must be told from a stray.** `after_restore` of format 1 leaves no flag, and a backup of that format can be restored at any time. But it
  moves the horizon to the present, which nothing else does. A new lineage is accepted if its horizon is past the mark's time. That compares two
  databases' clocks; if the new one is behind, the start is refused and the operator calls the procedure again.
- **An upgraded cluster has no mark yet.** An empty database is then refused if the directory has any owned key.
- A clean stop leaves a last mark. Without it, the writes of the last second could be lost by a restore with nobody left to notice.

## One connection is enough

A member used to have a connection for commits and one for loads, and opened the store on a third. With one to spare it started, and never wrote.
Demanding two at the start would only have moved the fault to the first reconnection. Now any connection serves any lane.

An idle connection is tried before use, with half a second to answer. TCP keep-alive would keep a NAT's entry, but Java cannot set its period
through a user's `DataSource`, and it would not help once the entry is gone.

## Secrets

The driver logs its URL whole: at `FINE` always, and at `WARNING` if it is malformed. Moving the starter's password out of the URL was not enough,
since users put it there themselves. The store now takes every URL apart. A sibling was Spring's own report of a misspelt property, which prints
the value: `leasehold.postgres.pasword` showed the password.
