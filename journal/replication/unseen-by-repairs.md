# What a repair cannot see

Several open bugs have one shape: two runs look the same to whoever must decide, and need opposite decisions. Each has a test that is expected to fail. These are arguments; nothing was built.

| Bug | The two runs | The only cure, and its price | Test |
|---|---|---|---|
| Versions go back after a repair whose clock is behind an earlier repair's | A backup is restored for the first time. Or it was restored before, under a clock that was ahead by any amount, into a cluster of which nothing is left. The file and the clock are the same, so the version is too | None. Any version can be below the earlier one | `KnownRepairIssuesTest` |
| A second order begins an empty cluster (J3) | A first start. Or every folder is lost, and the ticket is put back or the option given again | A record outside the cluster, which can be lost or put back in turn | `KnownOperatorIssuesTest` |
| A false `--gone` splits a group (J5) | To the command, the replicas are dead or cut off. To them, the coordinator is down or has given them up | Shards serve only under a lease from the coordinator. Every write and read would then stop while that is down, and the promises say that they go on | `UnseenServersTest` |
| Old coordinators renew leases through a rebuild (J17) | To the new ones, the old are stopped or cut off. To the old, the store is down or has a successor | Leases need the store's word. Owners would then stop reading within 3 s of each outage of the store, and the promises say that they go on | `UnseenServersTest` |
| A paused member outlives `trust-disk` (J47) | It is stopped, or paused | None for the command. The member now [ends itself](../bugs/paused-member-outlives-repair.md) once it meets the new history | None for the time before that |
| A healthy shard loses a transfer's part (J6) | [The home had committed, or had refused](lost-home.md) | Two more rounds for each such commit, to save half of a transfer | `KnownRepairIssuesTest` |
| A handler gets erased items (J73) | The key was erased just after a page was read, or not at all | `erase` waits for every consumer, or for its lease. Reading old pages again has since [narrowed the gap](../bugs/erased-items-were-read-ahead.md) | `ReadAheadTest` |

## A second reading

Another model read the arguments for J3, J5, J6, J17 and J47 against their tests, and built nothing for them.

| Bug | Reading |
|---|---|
| J3 | It holds where nothing is left. With only direct members the database is left, but `begin` has no URL for it; the database then refuses the coordinator, so no answer is wrong (`BeginAgainTest`). A database that is adopted by mistake is the same case as the right one (`OneCoordinatorTest`) |
| J5, J17 | They hold. The side that is left behind hears nothing, so only a lease could stop it, and each lease would end a promised row of the availability table |
| J6 | It holds. The one cure keeps half of a transfer whose other half is lost |
| J47 | The command cannot tell. But this one is a choice, not a proof: the coordinator could refuse for good a process that had joined before the repair. That needs a new word in `Join`, and a state in which a member has ended itself. The write is gone either way, and the next process reads the same absence. It was [built later](../bugs/paused-member-outlives-repair.md), in another way |

## A growth that three replicas lose (J4)

`UnseenServersTest` stops one of three before a growth, and puts the other two back on earlier disks. They do not serve: the coordinators' marks show that the group had committed more.
So by reading it takes a rollback that no server or member has witnessed, which is [the general limit](witnesses.md) and not one of `grow`.

## Open, though a fix may exist

| Bug | What a fix needs | Test |
|---|---|---|
| `erase` leaves arguments if a lost erasure's clock was ahead (J74) | The shards report the highest life that their records name, and the key is erased again above it. That changes the store's interface, and the write. Not built | `ErasureAfterLossTest` |
| `pg_stats` keeps samples from before 0.7.0 of a column that a user's view reads (J74) | PostgreSQL drops them only with a change of type, which the view bars. The store would have to rewrite views that it need not own | `ReportsTest` |
