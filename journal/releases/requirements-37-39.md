# The requirements on identity (issue 37) and zones (issue 39), checked

A model that wrote none of 0.8.0 or 0.9.0 went through both issues. All runs were on four cores of a busy machine, often two or three at once.
"Earlier" marks evidence that was read and not repeated. The programs are those of 0.7.2, the issues' own, and [their replacements](../attempts/fixed-fault-programs-0.8.0.patch), unchanged.

## Identity

| Requirement | Verdict | Evidence |
|---|---|---|
| Each program passes three times, or has a checked replacement | Met | The 24 below passed 72 of 72 runs on 0.9.0's code. The 13 that use PostgreSQL's rules passed once more at ff929962. [A second reader](second-reading-0.8.0.md) checked the replacements, and called two of them allowed by the issue, not as strict |
| `OldDirectMemberReadsHeader`, `OldOwnerLosesNewResult` | Met by replacement | Their releases are refused (`LevelsTest`, `UpgradeTest`). They were not run |
| Rule 1, only an order begins a group | Met | The programs. The demo and `cluster up` need no new step ([earlier](release-check-0.9.0.md)). Kubernetes was not run |
| Rule 2, the store grants the generation | Met | The programs, and the table below |
| Rules 3 and 4, the anchor and the standby | Met | The same. The promises lacked the 200 ms of unrecorded reads, and now have it |
| Rule 5, old processes are refused with the upgrade path | Met | `LevelsTest` |
| The detections are deleted | Met | Of the 20 classes that the study names, only `WitnessMessages` is left, with 28 lines. Lines were not counted |
| The study's other findings | Met | The refusal tells to run `sync`, and a cloned server is a stated assumption. See also [the anchor](../postgres/anchor.md), [SOFAJRaft's two faults](../replication/beginning.md) and [the outgoing vote](../replication/six-replicas.md) |
| The costs are in the promises and the changelog | Met now | The promises lacked the wait for the standby, and for an operator's rebuild |
| Rules 3 and 4 run side by side | **Not done, on purpose** | [It was built, and refused a sound standby](../postgres/anchor.md#side-by-side-or-in-turn). In turn they cost 1 ms more |
| They are batched, and measured at 100,000 calls a second | Met | [Earlier](../postgres/anchor.md#cost) |
| Typed facts, and invariants in the servers | Met | `ServerFacts`, `ShardInvariantsTest` |
| Beginning, fences and repairs run under seeds | Met | 480 seeds of `--recovery` and 1,000 plain ones pass |
| Seeds fail when each rule is taken out | Met for rules 1 and 2, but for one part | The simulation has no PostgreSQL, so programs show it for 3 and 4 |
| A new tester has failed to break the rules | **Not checked here** | The testers of [0.8.0](independent-check-0.8.0.md) and [0.9.0](testers-0.9.0.md) had finds. [The last, clean check](final-check-0.9.0.md) had no standby, `replace` or rebuild |
| The two programs that no design can fix | Met | Both arguments hold: each has two runs that no process can tell apart, of which one must be served. The promises state both, with advice |
| 0.7.2 rolls under load and faults | Met | On the bundled store, [earlier](final-check-0.9.0.md). On PostgreSQL, `audit --shards 0 --members 3 --rate 300 --seconds 180 --seed 3701 --upgrade-from` had no violation in 111,836 answers at f52d586c. Direct members were not rolled |
| Every release's data opens whole | Met from 0.4.0 | [Earlier](release-check-0.9.0.md). Before 0.4.0, only stored samples |
| The runbook | Met | [Symptom, command and loss](../../docs/recovery.md#when-a-group-has-lost-most-of-its-disks) |

On PostgreSQL's rules: `BusyCheckpointerSkipsStandby`, `CrashKeepsServersName`, `RebuiltCoordinatorTakesOldCopy`, `CopyAtCutOffIsServed`, `IsolatedMemberReturnsToOriginal`, `ThirdServerIsTakenForStandby2`,
`LastMomentsOfPostgresAreLost2`, `NamesakeArchiverAcknowledges`, `PassingSenderAcknowledges`, `CascadedReplicaVouchesForStandby2`, `CrashAndMoveIsCalledACopy`, `ClosedMemberBlocksFailover` and `StartWaitsForLostConnection`.

On folders and coordinators: `RemountedCoordinatorsReviveOwner`, `UnmountedCoordinatorsDisownTrueFolders`, `OldFoldersDisownTrueOnes`, `MemberMissesSecondRebuild`, `OldFileHoldsEmptyCoordinators`, `NewMachinesStartNewCluster`,
`LateClaimAfterSameRebuild`, `OldMemberJoinsRetiredCoordinator2 0.7.2`, `OldLeadersReplacementIsForgotten`, `EmptyStartDisownsTrueFolders` and `CutOffMemberStaysWithRetired2`.

| Taken out | What failed |
|---|---|
| An order is needed to begin | Recovery seeds 4 and 5 |
| An order names the server's start | Recovery seed 4: a written key had version 0 |
| A shard bars lower generations | Seed 14: an old epoch landed |
| The store grants the generation | Seed 19: no member came back |
| The wait for every shard's fence, with the wait for old leases left in | **None of 2,000 seeds.** `LateFenceTest` was added, and fails without it |
| The wait for the coordinator's record | `CopyAtCutOffIsServed`: a stale read |
| The question to the standby | `BusyCheckpointerSkipsStandby`: a lost write |

## Zones

| Requirement | Verdict | Evidence |
|---|---|---|
| A zone is lost, and one more server restarts | Met on six | F87's faults held once on six coordinators and a shard of six. `SixReplicasTest`. Five stay a known issue, as the issue allows |
| A member cannot reach a leader | Met | F77 held at f52d586c and at ff929962, and `status` exits with 3 |
| Nobody reads the log | Met | `UnreadLogTest`, `LogsTest` |
| Names stop resolving, or change | Met | `FailingNamesTest`. `NewLeaderHasStaleAddress` passed three times |
| A busy shard restarts in 10 s, with no higher p99 | Met | 8.0 s after 100 s of writes, in one run. The p99 was compared [earlier](../replication/shard-restart.md#measured-again) |
| Growing to six, and what six cost | Met | `GrowCommandTest`. The cost was measured [earlier](../replication/six-replicas.md#what-six-cost-a-write) |
| `init` and `status` judge a layout; leaders are spread; manifests and a page | Met | `ZonesTest`, `PreferredLeadersTest`. The manifests were only read |
| The lab and the simulation have zones' faults | Met | The lab's four ran with no violation in 676,914 operations. `ZoneLosses` is in the recovery seeds |
| Among 96 members, writes are back in 2 s | Met earlier | [1.9 s](../replication/six-replicas.md#a-zone-among-96-members) |
| Among 96, every key is writable in 5 s, and the return fails no call | **Missed** earlier | 6.1 and 7.3 s, and thousands of failed calls. Not measured again here |
| `StallRestartsSnapshotCopy`, `LostLeaderHoldsWrites`, `AbsentStandbyDoublesConnections` | Met | Each passed three times |
| `LargeWritesCostElection` | **Two runs of three** | The other had one election. A build and the start of 18 JVMs shared its cores, which is the likely cause |
| `LargeEraseHoldsOtherWrites` | Passes, **but the wait is not gone** | In its three runs another key's write took 2.0, 2.1 and 5.0 s, of an erasure's 10 s. One run each of 0.9.0 and 0.8.0 gave 0.8 and 1.1 s. Every erasure outlasted the 4.5 s after which a call is cancelled. The cause was not traced, nor whether the builds differ |
| `KnownCutOffIssuesTest` | Met | It is now `HurriedOldBuildTest` |
| `KnownIssuesTest`, `KnownShardIssuesTest` | **Missed** | Three cases are open; see below |
| A process that cannot work shows it | Met for the faults above | F77, `MemberProblemsTest`. No search was made for others |
| A new tester checks the election | Met | [Earlier](independent-check-0.8.0.md) |

With 6 members, 30,000 keys and 2,000 calls a second, the longest write after a zone's servers died took 1.4 s. With its members, every key was writable after 3.8 s. No return failed a call.
After `partition-zone` that took **10.3 and 7.6 s**, with 3.5 and 3.8 of the four cores in use. In the second run the election took under a second, and the store's answers were overdue for 4 s more.
With 3,000 keys and 500 calls a second, at ff929962, it took 4.2 s. That points at the CPU, and does not prove it.

## The three open cases

- **Keys that a dead shard's transaction has locked.** The healthy shard sees the same whether the dead one had logged its part, so that the commit may have been confirmed, or had not. Unlocking loses a confirmed transfer in one case, and committing makes half of one in the other.
  A third group that decides would move the wait to that group, and add a round to each commit.
- **An owner that renews and answers nobody.** The test asks for its keys within 3.5 s, and its last lease takes 3 s of those. So half a second of silence would have to end a lease, as would any pause of that length.
  The present 10 to 14 s could be shorter, at the price of more leases lost in a slow fleet. That was not tried.
- **A first leader whose clock is far behind.** Clocks that start a year behind and are corrected look like right ones that jump a year ahead. Following the second kind [stopped a shard for a year](../bugs/first-leaders-slow-clock.md).
  Where only one replica's clock is wrong, taking the first time from the replicas' median would help. That needs a new message, and is not built.

## Fixed on the way

- [A frozen host in a PostgreSQL URL](../bugs/frozen-further-host.md).
- [A change of shards that never ended](../bugs/plan-adds-removed-shard.md).
- [The outgoing server between two lists](../replication/growing.md#a-replace-that-is-stuck).
- [Seed 20012804](../bugs/seeds-of-0.9.0.md), which was the simulation's fault. Nobody else has read that change.
