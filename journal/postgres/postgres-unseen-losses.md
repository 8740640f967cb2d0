# Losses on PostgreSQL that nobody can see

Three known limits were looked at again. A process can refuse a database only on evidence, which is in that database, in the coordinator or in a running process.

## The last moments, when their writers are killed too

0.7.0 made members witnesses for their gateways, so the member must die as well. What remains is shown by `LastMomentsOfPostgresAreLost`. Take two runs: in one the last write is made and lost, and in the other it is never made.
The surviving database, the coordinator and every living process are the same in both, and the second must be served.

The only way out is to record each commit outside PostgreSQL before it is acknowledged. In the coordinator, that adds a replicated write to each batch, and stops writes while the coordinator is down, which the promises forbid.
A synchronous standby is that second record, and with one a promotion loses nothing.

## A rebuilt coordinator

0.7.0 changed nothing here. Running processes knew the right database, but a start that came first put its own in the mark, and was served from an old copy.

**Fix.** A start that finds no mark, in a database that it did not create, now waits 2.5 s for a running process to bring one. That wait is the cost.
`OneServerTest.afterARebuildOfTheCoordinatorAStartWaitsToHearFromThoseThatRun` failed without it.

With no process running, nothing remembers the database, and an old copy is what the original would be had the cluster stopped earlier. `RebuiltCoordinatorTakesOldCopy` shows that. The cluster file could name the database,
but it would not tell a base backup from its original.

## Promoting an asynchronous standby

The standby never had the writes, so they cannot be kept. Refusing a primary with an asynchronous replica would refuse every database with a replica for reports, and nothing says which one will be promoted.

Since 0.7.0 no process takes another server before the mark has stood still for 2.5 s, and only one that has the mark. So a loss from before the last mark is never served. A later one is noticed at its writer's first call to the new server.
Others can be served the older data until then, if the writer is slower than those 2.5 s, as when it waits 5 s for a silent primary. A longer wait would cover that case and lengthen every failover. No wait covers a writer that is paused or dead, which is the first case above.
