# Recording every call to PostgreSQL

## The problem

Up to 0.7.2 the coordinator was told of one call a second, the [mark](own-database.md), and a process that lost the coordinator kept its server. So a process that was cut off looked like a dead one,
and each fix guessed which it was: notes in the database, the server's address, the time of its last `ANALYZE`, witnesses carried by members. Whether a standby had a commit was guessed from the primary's senders, slots and names.
Model-run testers broke each guess. Fourteen programs still failed on 0.7.2:

| Kind | Programs |
|---|---|
| Two servers answer, or a copy lacks an answer | `CopyAtCutOffIsServed`, `IsolatedMemberReturnsToOriginal`, `ThirdServerIsTakenForStandby`, `LastMomentsOfPostgresAreLost`, `RebuiltCoordinatorTakesOldCopy` |
| The standby lacks an acknowledged write | `NamesakeArchiverAcknowledges`, `PassingSenderAcknowledges`, `CascadedReplicaVouchesForStandby`, `BusyCheckpointerSkipsStandby` |
| A good server is refused | `CrashAndMoveIsCalledACopy`, `ClosedMemberBlocksFailover`, `StartWaitsForLostConnection` |
| Others | `OldDirectMemberReadsHeader`, `CrashKeepsServersName` |

`BusyCheckpointerSkipsStandby` showed that no inspection of the primary can be enough. Commits go by a flag that only the checkpointer sets, so after a reload the setting and `pg_stat_replication` both say "sync" while no commit waits.

## Options

| Option | Verdict |
|---|---|
| Let a cut-off process's permit run out | It stops writes without the coordinator too, and still loses the last second unseen |
| Commit in Raft, with PostgreSQL as a copy | It deletes the most. But an acknowledged write would not be in the user's database, and every such user would have to run shards |
| Record log positions | SQL does not show a commit's own position, and a position means nothing after a dump |
| Record each call at the coordinator | Taken. It refuses every loss, but prevents none |
| Ask the standby for each call | Taken as well. Names, slots, wildcards and minor releases stop mattering |

[The manual](../../docs/postgres-recovery.md) has the result. The price is that nothing is answered from the store while the coordinator has no quorum.

## What the design rests on

A throw-away model of the anchor was searched before it was built: 866,708 states (2 processes, 2 calls, 2 copies, 2 moves), 321,224 states (3 calls, 1 copy, 1 move), and 30,000 random runs, with no violation.
Each of nine weakened forms gave one, and 0.7.2's rule was among them. It left out Raft, restores and reads of old rows. The parts that it needed:

- Reads, claims, look-ups and scans are recorded too, since a read can show a commit that nobody has recorded.
- A move compares the whole anchor, not only the server's name.
- A connection takes a new lane on each server. Otherwise its own later call hides the one that is missing.
- A call leaves the anchor only for a recorded call that found it. Each process's calls already look for its earlier ones, and once a second it takes over the anchor's 32 oldest. So the anchor holds about one call for each busy connection.

The wait after a move is at the lease leader. A prototype had it in the process that moved, which holds up no other process. Each replica counts from when it applied the move, so an election does not shorten it.

## The rebuilt coordinator

| Who names the database | Verdict |
|---|---|
| A running process, as in 0.7.2 | With none running, any copy is taken |
| `adopt('ID')`, and the database raises the coordinator's generation | A direct member must join before it reaches the database, so the coordinator would change its generation after giving out ids. Its id is also unknown until it has begun |
| `adopt(GENERATION)`, granted once and only upward | Taken. An old cluster file costs a second rebuild, and `adopt` says so |

`adopt` only leaves a word. The fence falls when the new coordinator's first process arrives, so a mistyped number stops nothing.
A coordinator does not exit when a database names a higher generation, as it does with shards: a wrong URL to a staging copy would end production's coordinators. It only renews no lease.

## Cost

A prototype that asked the standby and the coordinator in turn, with one caller and everything on two cores, gave these medians in milliseconds. Nobody found why its second run was slow.

| | 0.7.2 | Recording | Recording and the standby |
|---|---|---|---|
| Write | 2.2, 2.2, 2.3 | 2.9, 4.2, 3.6 | 3.3, 9.7, 3.7 |
| Claim | 4.1, 3.6, 4.8 | 4.1, 9.4, 5.3 | 5.6, 13.2, 5.1 |
| Longest write after the lease leader is killed | 8 to 11 | 684 to 705 | 688 to 717 |

The first real build did both side by side. One query asks the standby about all waiting calls, and the leader logs a round's calls in one entry.
These are alternating runs through gateways, on 32 cores of a shared AMD EPYC host. They compare whole commits, c6fe5092 and d60942cc, so other changes are in them too.

    ./leasehold lab run tidewater --store postgres --members 16 --keys 200000 --rate 100000 --warm-up 25 --seconds 20

| | 0.7.2 | Anchored |
|---|---|---|
| Write p50, ms | 8.6, 7.8, 7.4 | 26.8, 17.7, 9.5 |
| Write p99 | 76, 21, 20 | 102, 46, 24 |
| Read p99 | 15, 3.6, 3.0 | 17, 7.1, 3.0 |
| Coordinators' cores | 1.07, 0.89, 0.95 | 1.37, 1.46, 1.32 |
| Gateways' cores | 0.76, 0.74, 0.72 | 0.77, 0.85, 0.86 |
| PostgreSQL's cores | 1.90, 1.82, 1.80 | 1.79, 1.91, 1.91 |
| Seconds that the CPUs waited for the host | 206, 174, 68 | 265, 371, 115 |

No call failed. The host took more from each anchored run, so how much of the first two gaps is the design's is not known.

### Side by side, or in turn

Side by side, a call can be recorded that no standby has, if the primary did not wait. That was first accepted as needing a bad set-up. A model-run tester then showed it with `*` and a synchronous archiver, which the manual now allows:
the promoted standby had every answered call, and was refused. The alert on a silent database missed a held standby for the same reason. So the standby is asked first. [The other form](../attempts/anchor-side-by-side.patch) is kept.

These are alternating runs of that change alone, with the command above for 10 s, on a quiet host. Between machines, add a round trip to the standby.

| | Side by side | In turn |
|---|---|---|
| Write p50, ms | 8.8, 8.0, 8.4 | 9.2, 9.2, 9.9 |
| Write p99 | 21.5, 19.8, 20.5 | 22.0, 22.5, 23.7 |

## What went wrong

- **Members of 0.7.2 never joined again** under a coordinator that began or was rebuilt on 0.8.0. They wait for it to have a mark, and nobody wrote one. Every first anchor now leaves one. A model-run tester found this and the next two.
- **A copy that was renamed to the original's name had the same server's name,** and a paused member read old data from it. The name now has the database's number.
- **A deposed primary in the URL stopped writes for 12 to 58 s** when the true one restarted. Admissions took turns, and each on the deposed one hung. They now run side by side, and writes stopped for 1.8 to 6.2 s in ten restarts. A batch whose connection lands there still waits for it.
- **Deleting every check of the setting weakened stores whose standby is not asked.** A model-run review lost a write there under `*`. The checks of the setting and the release are back for that case; those of the connected senders are not.
- **A hot standby runs no query if transactions are serializable by default.** The first build so got no answer in nine cases of `MaintenanceTest`. The question now sets its own level.
- **Dropping the old procedures made a wrong URL destructive.** The cluster's id was checked after the migration, which would have shut out another cluster's gateways. It is checked before it now. Found by reading.
- **After a stop of over a week, one start could delete a call that another had just read in the anchor,** which would then halt the database. Calls are now deleted only once a week of later ones is two days old. Found by reading; `WholeDatabaseTest` failed without the fix.
- **The server's name survives the crash of one server process,** which empties an unlogged table. Neither rule sees that, so every call looks for the rows that prove the tables whole.
- A cancelled wait for the standby is still known by its source file's name, `syncrep.c`. That matters only where the standby is declared out of reach.
