# Trying to break the five rules of identity before 0.9.1

No lost write and no wrong answer was found on 88292d9c. One delay was. The two that found nothing are kept as [a patch](../attempts/identity-test-programs.patch). They ran side by side on four cores for about 13 minutes, which is a small sample.

## The delay

`SlowPrimaryLosesToCopies`: the true primary takes a second to accept a connection, stale primaries run at the URL's other hosts, and the true one restarts. The manual says that calls go on about 2 s later.

| Build | Stale hosts | Until a write succeeds, in six restarts |
|---|---|---|
| 0.9.0 | 2 | 1.0 to 2.4 s |
| 0.9.1 | 1 | 2.0 to 3.2 s |
| 0.9.1 | 2 | 10.2 to 13.5 s, but once 2.3 s |

The cause is read from the code of 9abdae72. After a slow primary has lost a race, `Primary.Search` waits for each host in turn, but only once. That search begins after the stale winner, and so ends at the second stale host.

## What held

`Counters` has three members add to 200 keys and read them. No answer may be below an earlier one, or above the additions that may have been made. Every key must serve after each step.

| Program | Steps |
|---|---|
| `WrongFoldersAtRandom` | Groups on empty, old and swapped folders, also with old cluster files, and then on the true ones. `replace` with a survivor killed meanwhile, and the outgoing server started with the edited file. Rebuilds, also during `add-shard` and `remove-shard`, and beside a shard whose rollback only members know of. `trust-disk --as-listed` after a rebuild, once. `set-partitions` |
| `PostgresCopiesAtRandom` | Promotion beside a dead, frozen or running primary, also with a paused gateway. A stale copy as the only primary, also with new gateways, or old or rebuilt coordinators. Rebuild and `adopt`. A killed checkpointer |

One run ended with a halted database, by the program's own mistake: its standby lacked `synchronous_standby_names`, so later promotions were of asynchronous ones. The refusal was right.

## Leads not tried

- The exact case of 20a365d9: folders that hold an addition return after a successor has added and removed that shard. The change was only read.
- For f52d586c, the kill is timed at random, and nothing shows that a group was between its two lists.
- On PostgreSQL, a rebuilt coordinator waits out earlier leases once, before `adopt`. If the old folders then serve again, and the new ones return and are adopted within 3 s, an old lease may still run.
- A copy made between `adopt` and the first call keeps the grant, which a second rebuild from an old file could use.
- Groups of five and six, cut links, transactions, `after_restore`, and a second `trust-disk` with a replica absent.
