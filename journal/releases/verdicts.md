# Verdicts on the suspects of 0.9.1

A model's reading of the code, the manual and this journal listed 95 suspects, J1 to J95. These are their verdicts as of 0.11.1.

| Id | Suspect | Verdict |
|---|---|---|
| J1 | A copy into another class loses a field | Open: `FieldIsLostThroughAnotherType`. [Failing the read](../values/limits-of-deploys.md#failing-a-read-in-part) was built. It fixes this, but stops services that only read |
| J3 | A second order begins an empty cluster; a wrong or cloned database is served | Open, with [an argument](../replication/unseen-by-repairs.md) that has had a second reading: `KnownOperatorIssuesTest`, `OneCoordinatorTest`, `BeginAgainTest`. `OneServerTest` shows a clone, as a copy that is given its original's name |
| J4 | Three replicas that lose a growth take themselves for the group | Tried in the simulation, and not shown: `UnseenServersTest`. By reading, what is left is the unwitnessed rollback |
| J5 | A false `--gone` splits a group | Open, with an argument that has had a second reading: `UnseenServersTest` |
| J6 | `trust-disk` takes transfers' parts from healthy shards | Open, with an argument that has had a second reading: `KnownRepairIssuesTest` |
| J7 | A copy keeps the grant of `adopt` | Fixed: `OneCoordinatorTest`. Not tried on separate processes |
| J8 | An old lease outlasts `adopt` | Fixed: `AnchorPartTest`. Not tried on separate processes |
| J9 | A catalogue's items swap their codes | Open: `RenumberedCatalogueGoesUnnoticed` |
| J10 | A change in code that no converter holds | Open after [an attempt](../values/check-in-each-value.md), which has had a second reading: `PluggedRuleGoesUnnoticed`. A `toString` that the JDK calls is in `FormsTest`, and a plain number's meaning cannot be told |
| J11 | Timers and events read in a new sense | Fixed for what 0.10.0 writes with `Codecs.json`. Otherwise open: `ReleasedTimerReadsInNewSense` |
| J12 | A request with an added field passes as a retry | Fixed: `RequestWithAddedFieldPassesAsRetry` |
| J13 | With an encrypted default, a reused id hears "already applied" | Fixed by construction. No test has two JVMs |
| J14 | A retry is called reused after a changed condition | Fixed: it hears "unverified". `RetryCheckTest` |
| J15 | A retry gets no result after a change of class | Aliased constants and added defaults get the result again. A changed default or constructor hears "unverified", since nothing can tell |
| J16 | A retired coordinator's partition begins a move | Fixed. Shown only in a unit test |
| J17 | Old coordinators serve through a rebuild | Open, with an argument that has had a second reading: `UnseenServersTest` |
| J18 | `put` stores what no build reads | Fixed for types: `PutLeavesKeyUnreadable` |
| J19 | An overrun shard never recovers | [Fixed](../bugs/overrun-shard.md): `OverrunShardTest`. Not tried on separate processes |
| J20 | 1,000 members nearly fill the coordinators' links | Not tried. It needs many machines |
| J21 | Calls missed the availability table on a busy machine | Not tried |
| J22 | With TLS, a leader steps down while a zone returns | Tried on separate processes, and not shown. Two of six replicas with TLS missed 62 MiB and came back under 500 writes a second, on a busy machine. Seven returns as shipped had no election, and writes took up to 250 ms. Seven with only the first JIT tier had none either, but writes took up to 2 s. No members were killed, and no larger backlog was tried |
| J23 | A zone's loss and return fail calls for long | Not tried. `KnownOverloadsTest` has the mass death, which is still open |
| J24 | A member is out for 13 s after a full heap | [Fixed](../bugs/full-heap-loses-dial.md) for a dial that is left waiting for nothing: `LostDialTest`. The step that loses it on real processes is still not known |
| J25 | Hung calls stop a function until a restart | [Fixed](../bugs/hung-function-barred-for-good.md) for eight hangs. Open for two on one key, which further tries would spread to all keys: `KnownIssuesTest` |
| J26 | A restart during `replace` or `grow` stops a group | Open, and not tried, since it follows from trusting no restarted disk: `KnownStopsTest`. The case of `grow` has no test |
| J27 | `trust-disk` refuses a second run | Fixed: `TrustDiskRefusesSecondRun` |
| J28 | A snapshot's copy starts again | Open, and not tried. `SnapshotStoreTest` requires that of a newer snapshot. A leader puts its next one off while it is copied. The manual states it as a cost |
| J29 | A first `send` fails beside a gateway of 0.8.0 | No bug, by reading only: it is the documented wait for every server to run 0.9.0 |
| J30, J32, J34, J2 | Rights for each certificate; the anchor's price; a test that failed by chance; bugs of earlier releases | No bug to fix: a feature, an accepted cost, fixed before, and already released |
| J31 | Calls end after their deadline in new JVMs on a busy machine | Open, and not tried anew. By reading, a blocking call's own thread ends it on time, so that thread had no CPU. `BusyMemberLosesLease` shows that kind |
| J33 | One shard's outage stops JSON tables at new members, `erase` and sends | Open for the first two: `SpreadingOutageTest`. An entry's copy [may be behind](../overload/stalls-that-stay.md), so it cannot admit a build. A send is no bug: it is stored at its receiver's shard, in its sender's commit |
| J35, J84 | Scenarios pass by their seeds | One hid a bug, which is fixed: `StaleFollowerTest`. [The others](../testing/scenario-seeds.md) miss their set-up, or fail for speed only |
| J36 | The simulation excuses more | Two excuses are [narrower](second-reading-0.11.0.md). Late calls beside a hung function or on shared cores are still excused, as documented limits. `MovesTest` stays |
| J37 | Two programs have no test as strict | Open, and no bug showed: [both pass](second-reading-0.11.0.md), but they judge by time, so CI cannot run them. Most programs that 0.9.0 deleted were still not compared with their successors |
| J38 | A stale swap succeeds | Fixed, but for [a narrow case](../../docs/known-issues.md): `StaleSwapLosesItem`. `KnownValueIssuesTest` shows that case |
| J39 | A returned field is dropped | Fixed, unless members of 0.10.0 or 0.9.1 take part: `ReturnedFieldIsDropped`. `ReturnedFieldTest` shows the loss with 0.9.1 |
| J40 | An asynchronous replica vouches for the standby | No loss: `CascadedReplicaVouchesForStandby2`. The runbook is corrected |
| J41 | An old build's start shortens a retention | Fixed for builds on 0.10.0: `OldBuildsStartCutsHistory` |
| J42 | A damaged follower is not found | [Fixed](../bugs/damaged-follower-not-found.md), unless most replicas have the damage: `ReplicaComparisonTest` |
| J43 | Clocks that are ahead drop PostgreSQL's history early | Fixed: `AgeingTest`. Steps of under 15 s still count |
| J44 | Another request hears that it was applied | Fixed: `OtherRequestHearsAlreadyApplied` |
| J45 | A switched lambda, or a setting in a concurrent map | Open after the same attempt as J10: `SwitchedLambdaGoesUnnoticed`, `SettingInConcurrentMapGoesUnnoticed` |
| J46 | Arguments are told apart by 28 bits | Fixed: 64 bits. Older receipts and owners keep 28 |
| J47 | A paused member outlives `trust-disk` | [Narrowed](../bugs/paused-member-outlives-repair.md): it ends itself, as `PausedMemberOutlivesTrustDisk` shows. Until it hears of the repair it can read through another member, as `KnownStaleMemberTest` shows |
| J48 | Gaps in the check that a value reads back | Open: `CipherHidesDroppedPart`, `OverlappingViewsReadBackApart`. Letters in any order were not tried |
| J49 | A `transient` cache fails the swap of an equal value | Fixed: `ExcusedStateTest`. Object ids take the same path, untested |
| J50 | A name runs again while PostgreSQL lacks its index | Fixed: `MigrationTest` |
| J51, J52 | A stalled first timer; four stale reads among 1,000 members | Only read. The journal's explanations fit, for J52 about 10 ms of drift against misses of 1.6 ms. Neither run can be repeated |
| J53 | Waiting callbacks take every thread | [Fixed](../bugs/combined-waits.md) for a combination of calls. Open for one of their stages and for callbacks of combinations, after [an attempt](../calls/waiting-callbacks.md): `CombinedStagesTakeEveryCallbackThread`, `CombinedLoginsTakeEverySifter` |
| J54 | A read in part stops other keys | Open: `ReadInPartStopsOtherKeys`. [No rule](../values/limits-of-deploys.md) passes both this and J1 |
| J55 | A confirmed value becomes unreadable | Fixed for the locale: `GetterMakesValueUnreadable`. Open for the clock: `ClockMakesValueUnreadable` |
| J56 | Six replicas stop at two restarts while a zone is away | Open, and not tried, for the same reason as J26: `KnownStopsTest` |
| J57 | One silent shard blocks a rebuilt coordinator | Open, and not tried. Only that shard knows its generation: `KnownStopsTest` |
| J58 | A member that knows no coordinator's address stays out | Open, and not tried: `KnownStopsTest`. The shards could name them |
| J59 | Large writes on a slow link cost an election | Not shown for the link: `LargeWritesCostElection`, from the history, had no election in five runs on a busy machine. [Open](../bugs/large-entry-silences-starved-leader.md) for a leader that is short of CPU: `LargeRoundTest`. A link that holds heartbeats for 600 ms cannot be told from a dead leader |
| J60 | A store that is suddenly slow fails calls | No longer shows: no call fails in seeds 1 to 30. By reading, 442144c8 ended it, which leaves an unwanted key lent. `SlowStoreTest` now allows no failure |
| J61 | A default that differs between JVMs refuses a build | Fixed, but for two cases: `DefaultOfOneProcessRefusesRestart`. `DrawnDefaultTest` shows an empty first default, and a class that Jackson writes |
| J62 | Expired keys outgrow the sweeper | [The fixed pace is gone](../bugs/sweeper-pace.md): `SweeperPaceTest`. One member's speed is still the limit: `ExpiredKeysOutgrowSweeper` |
| J63 | Names that do not resolve | Open: `FailingNamesTest` shows a name that was never looked up, and a stale one with no server to ask. No fix was tried beyond [the options](../network/host-names.md) that had lost. A proxy was not tried |
| J64 | A large call waits at the gate; a first burst of transactions times out | The burst is open: `KnownOverloadsTest`. No fix was tried. The 134 ms were not tried; by reading they arise only while that shard's small calls stand in line |
| J65 | An index's build fails an operator's `ALTER TABLE` | Open: `MaintenanceTest` shows the deadlock when the build has no second connection, and a rewrite in its last step, which the test holds open by hand. Giving up a build that nobody watches would leave a full server without the index. The last step is PostgreSQL's own |
| J66 | 400 members come back slowly after all were killed | Not tried |
| J67, J68 | Single stalls and timeouts of earlier releases | Not tried. None has a program or a seed |
| J69 | A hot key's backlog narrows no window | Tried in the simulation, and not shown: `FullMachineTest.oneKeyThatIsOfferedTooMuchGoesOnServingAndRecovers`. Callers' retries were not tried |
| J70 | A race in SOFAJRaft stalls a `replace` | Fixed before, and now shown. `ReplicaChangeTest` lets the new replica catch up before its leader listens. Without the leader's extra entry the change had not ended after 50 s, and with it the test takes about a second |
| J71 | Three programs have no result | No bug: [all pass](second-reading-0.11.0.md). In one, PgBouncer 1.18.0 itself can exit, which stops writes. The manual says so |
| J72 | Strangers delay connections and health checks | Open: `StrangersTest`, and `MonitorTest` for the HTTP port. No fix was tried. A share for each address would stop only a single host, and the JDK's HTTP server cannot drop its oldest silent caller |
| J73 | Erased data stays, or reaches a handler | Fixed for pages that are over a second old, but for consumers beyond their feed's time. The rest is open, with [an argument](../bugs/erased-items-were-read-ahead.md): `ReadAheadTest`, and `KnownIdIssuesTest` for other keys' events. `ErasedBytesTest` shows the servers' files. Backups and PostgreSQL's files have no test |
| J74 | `erase` misses arguments, and samples in `pg_stats` | [Fixed](../bugs/life-by-one-clock.md) for a member's wrong clock. Open for the coordinators' clocks and for the samples: `ErasureAfterLossTest`, `ReportsTest` |
| J75 | The promises gained an assumption on operators | It stands as in 0.9.1 while J3, J5, J17 and J47 are open. No promise names it, so those count as bugs |
| J76 | The assumption on ids was weakened | Both exceptions have left the promises |
| J77, J82 | No reads while the store is down after the coordinator's absence; early failures beside a silent shard | Open. `SpreadingOutageTest` expects both to fail |
| J78 | P8 has exceptions under the known limits | They stand while group 6's bugs are open, each with its program |
| J79 | 0.9.0 refuses a build after a rollback of the library | Open: `KnownRollbackIssuesTest`. The refusal is in the released 0.9.0, which no change reaches |
| J80 | Two more false gaps in a feed | Fixed: `ShardFeedTest` |
| J81 | Writes stall for over a lease across a cut link | Open: `KnownIssuesTest`. [Options were weighed](../overload/stalls-that-stay.md), and none was built. The 40 dead owners were not tried |
| J83 | Tests of a copy wait for a late heartbeat | No bug in the tests, by reading: they wait only once the product has waited a heartbeat's period, and fail if it has not. So they do not cover a member that is silent for over 1.5 s. Only the clean-up between tests is retried |
| J85 | Tests of retries were weakened | `ArgumentsTest` requires a retry or another request again, but for three cases that cannot be proven, and hear "unverified": a stored getter that the retry's class lacks, another request against a receipt of 0.8.0 or earlier, and an old build against a set added field. Not restored: a retry against a receipt of 0.6.0 after two classes gained fields |
| J86 | Commits had no second reader | [Their changes to existing tests were read](second-reading-0.11.0.md), and one deleted test is back |
| J87 | Seeds were ended by changing the simulation | No bug, by reading: each change has now had a second reader, and follows the promise or mends the model. No old seed was run again |
| J88 | A shorter test of standbys; no gateway upgraded first; programs in a patch | The first is mended. The manual upgrades coordinators first. Three of the patch's programs were run and pass, and CI still runs none |
| J89 | Four programs on lost fields end at a refusal | Run once with the hold allowed, and a refused opening counted as a refusal, they reach all 13 cases and lose nothing. `CopyAndOriginalBothServe` was not run |
| J90 | Tests of deploys were loosened | No bug. Refused awards are the documented hold, and the old build starts first in J89's runs, `AddedFieldTest` and `DeploySeedsTest` |
| J91 | Seeds miss broken rules | Mended: [each of 13 planted mistakes](planted-mistakes.md) fails a test, and 12 fail a seed. That page lists what the simulation still lacks |
| J92 | Tests that failed by chance | No bug left, by reading: `MaintenanceTest`'s two were the product's and are fixed, and `TableTest` checks the value against either ending. The auction's and `SlowStoreTest`'s mends were not looked at |
| J93 | Checks that are skipped | Not changed. `LastLookTest` always requires the refusal, and skips only its reason. The Valkey cases test a backend that the lab compares with. Programs marked `timing` show open bugs, and each fixed one must pass |
| J94 | 0.9.1's last commits had no check on real processes, and the check left faults out | A gap in checks, and no bug. [Three later tests](testers-0.10.0.md) ran on the released 0.9.1, with power cuts and TLS, and had 22 finds. Programs on wrong clocks, changed classes and gaps in feeds have been added since. Not tried, as far as this journal says: a recorded check through a rebuilt coordinator, or with TLS and gateways |
| J95 | The test of identity missed two fixes' exact cases, and some kinds of repair | A gap in checks, and no bug. The two cases are in `ReshapeTest`, in the simulation only, and `OutgoingServerTest`. A second `trust-disk` and `after_restore` had bugs, which are fixed: `TrustDiskRefusesSecondRun`, `RestoreRepeatsFeedOrder`. Not tried: that test again with groups of five and six, cut links and transactions |

## Known issues that had no test

| Issue | Verdict |
|---|---|
| A restore passes its timeout at a table's entry | [Fixed](../bugs/restore-outlasted-timeout.md): `HistoryTest` |
| A new JDK compiles a creator's `switch` otherwise | Open. Of 12 switches that JDK 17 and 25 compiled, one was refused: a case that shares its code with `default` counts only in a sparse switch. `FormsTest` gets the same from one JDK. Leaving it out of both would change stored digests, and so refuse builds that have not changed |
| A new JDK changes a locale's weeks | No bug. In `zh-CN` and `en-AU`, `2027-10-1` as `YYYY-ww-e` is 28 February on JDK 17 and 1 March on 25. So the refusal is right |
| An erasure of over 20 s holds up other writes | Open: `TimeoutsTest`. The first write waited for 18 s, and later ones for 2 to 4 s each. No fix was tried. More patience would move the limit, and delay the resend after a lost connection |
