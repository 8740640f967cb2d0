# Tests on PostgreSQL that failed by chance

## The driver remembers a refusal

`OwnDatabaseTest` failed once, on an operator's statement, with "Could not find a server with specified targetServerType: primary". The first guess was a promotion that had not finished. But the same test had just run several statements on that primary.

The driver keeps one table of hosts' states for the whole JVM (`GlobalHostStatusTracker`). Any refusal marks the host as failed, also one that is only about a database or a user. A URL with several hosts then skips it, unless the mark is *older* than `hostRecheckSeconds`, counted in whole milliseconds.
So with 0, a mark of the present millisecond still counts. The test had closed a database to connections, and its member was refused there just as the operator connected. Only the standby was tried.

`TestServerTest` has a connection refused and then connects at once, which gave the same message. The store itself is not affected: it gives the driver one host at a time.

| Option | |
|---|---|
| Try again in the tests | Would also hide a primary that is really missing |
| Connect to the primary's port | Right, but some thirty places in tests, examples and fault programs use the shared URL, and the next would too |
| **A negative `hostRecheckSeconds` in that URL** | No mark is ever young enough. The driver does not document it, so that test guards it |

## A rewrite in the last instant of an index's build

While that was checked, `MaintenanceTest` failed once with "tuple concurrently updated". `CREATE INDEX CONCURRENTLY` marks the index valid, lets go of the table, and only then commits (`DefineIndex`). A synchronous standby widens the gap.
A rewrite that gets the table in between updates the same row of `pg_index`. With that row held open by hand, `finish_upgrade()` failed in the same way, so this was the product's fault too.

It now waits for that transaction. The test's own `ALTER TABLE` waits for the indexes first, and an operator's is documented.

## Found by reading

| Race | Now |
|---|---|
| A connection that was let in just before a database was closed is not yet listed, survives, and fails the copy | It is ended in the next round |
| Three tests needed a heartbeat of 1 s to arrive within the wait of 1.5 s before a move | `TimelyHeartbeats`: a process that has waited a whole period waits on for that heartbeat. One that has not still fails the test |
| A rewrite committed once *anyone* waited for it, which could be a heartbeat | It waits for the reader's own process |

## The same instant again, with a new index

A full check of 0.12.0 failed `aQuickReadThatWaitedForARewriteGivesNoAnswer` with the same message. The two statements are the test's `ALTER TABLE leasehold.rows` and the store's `CREATE INDEX CONCURRENTLY rows_with_values`, and both update that index's row of `pg_index`.
The tests' `awaitAlterations` counted four valid indexes by a pattern of names. That index was added later and does not match it, so the tests went on while it was still to be built.
With a `commit_delay` of 100 ms, 108 runs did not meet it. With the rewrite also held until that build's last step, it failed 3 of 3 with the old helper, and none of 3 with the new one.
An operator can meet this too. The statement fails whole and can be run again, as the known issues say.

The helper now names the indexes, and `TestServerTest` compares the result with a new database, so the next index cannot be forgotten. That test failed twice in two runs with the old list.
Reading also showed that a closed store finishes the step of the migration that it has begun, which could reach the next test's schema. Each test now waits for that thread.
