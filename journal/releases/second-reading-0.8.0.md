# A second reading of the tests that 0.8.0 changed

A fault test may be replaced only by one as strict, checked by someone who did not write the change. The reader is a model, and wrote none of these changes.
It read the tests' differences between 0.7.2 (`c6fe5092`) and `eaa68b0d`, and the replaced programs. The verdicts are those of that commit.

*Allowed* means weaker by a change that an issue asks for. *Uncovered* means that a loss or a wrong answer which 0.7.2 prevented now gets through.
*Tried* means one run of each build on real processes. The rest is by reading. *Unlisted* means that the authors' own lists did not name the change.

| Tests | Verdict | Why |
|---|---|---|
| `StoredEmptiesTest`: arguments and results | **Uncovered** | Tried. A new build, whose `lives` default to 3, sends 0. An old owner that leaves out zeros returns the argument. The caller gets 3, and on 0.7.2 got 0. Arguments and results have no entry that could refuse a build |
| `UnknownFieldsTest`, `TwoBuildsTest`, `ProtobufCodecTest`: rebuilt copies | **Uncovered** | Tried with JSON. `RebuiltCopyLosesNewField` passes on 0.7.2, and now loses 500 gems. It is a known issue, but issue 36 says that right answers win. The tests of Protocol Buffers and of own codecs gave up the same refusal |
| `StandbysTest`'s refusals and `StandbyRulesTest`, with `standby_fsync` declared | **Uncovered** | Tried. Under `*`, with the standby down, an archiver acknowledges 1000, and the promoted standby has 100. 0.7.2 refused that start. It is meant, and the manual leaves the names to the operator, but the changelog says that any form works |
| The same, where the standby is asked | Allowed | Archivers and paused replay are tested. Spare standbys are now taken, so promoting the wrong one is refused afterwards, and no longer prevented |
| `StoredEmptiesTest`: tables | Allowed | A stored zero now spreads to keys that lacked it. That is safe only among builds in the entry, which those on 0.7.2 are not |
| `UnstoredDateReadsAsToday`, `WeekLettersDependOnLocale`, `ClockInClassMakesKeyUnreadable`, `OldBuildWritesZeroAsDefault` | Allowed | Tried on the new build. Each ends before a write, at a refusal that names the right field and a mend. The third never reaches its record, which `StoredStateTest` covers. The fourth's bug remains if the old build runs 0.7.2 |
| `UnstoredTimesTest`, `WrappedTimesTest`, the classes `Due` and `Diary`, `UnseenStateTest` | Allowed | Their values need a mend of one line. `Trial` and two empty views were harmless, and had to change too |
| Lists that are sorted, padded or made from a set | Allowed | They read, and are written only with `@Retired`. A record that sorts now shows its own order, where the read was refused |
| A float's stored digits | Allowed | The float is the same. Only the entry keeps a build with a double away, so a wrapped codec has no such guard |
| `RestampsTest`, and the other rows of `ReproductionTest`, `EveryProcessReadsTest` and `SealedElementsTest` | As strict | A refusal became the stored value, or another refusal |
| `ThirdServerIsTakenForStandby2`, `LastMomentsOfPostgresAreLost2` | As strict | Only demands of the set-up went. An acknowledged write that is missing still fails |
| `CascadedReplicaVouchesForStandby2` | Allowed | The write must be on the replica that the URL lists. The synchronous standby may lack it, and must then not serve the old value |
| `OneServerTest`, `ClonedStandbyTest`, `CopyInUseTest`, `WitnessTest`, `DurabilityTest`, `WholeDatabaseTest` | As strict | Still only one server answers. A copy that lacks one call is now refused at once |
| `OneCoordinatorTest`, and `OneServerTest`'s rebuild | Allowed | After a rebuild, the operator's `adopt` says which database is the true one |
| `StandbysTest`'s standby with a lost connection | Weaker, unlisted | One commit and a new member replace 7 s of commits, which waited for the deleted inspection |
| `LateClaimAfterSameRebuild`, `CutOffMemberStaysWithRetired2`, `OldMemberJoinsRetiredCoordinator2` | As strict | The checks are unchanged. The last needs its argument `0.7.2` to try a release that can still join |
| `UnmountedCoordinatorsDisownTrueFolders`, `OldFileHoldsEmptyCoordinators`, `OldLeadersReplacementIsForgotten` | As strict | Their set-up changed. The second's check is stricter |
| `RemountedCoordinatorsReviveOwner` | Allowed | A stale read still fails. Reads may be refused until a second rebuild, and must then be right |
| Servers' tests of notes, rivals, ids by the clock, wiped coordinators and their `trust-disk`; `EditedDirectoriesTest` | Allowed | Those paths are now refusals or rebuilds. The reader of `started-groups` went, but that file holds no data |
| `RestartRuleTest`, `LastLookTest`, `CrossShardTest`, `StagedCommitTest` | As strict | The cases moved. One commit path is left, so its races run once |
| Tests of levels before 0.7.2, and of PostgreSQL's old procedures; the lab's order of upgrade | Allowed | Those processes are refused, and the stored databases still open. No test of the lab upgrades a gateway before the coordinators any more |
| Simulation: `Leaks`, `Expiries` | Allowed; as strict | The first excuses only idle traffic. The second reads the clock that the member will see |
| Simulation: grants of a retired directory | As strict | `Fences` fails a claim or a new commit at such an epoch, and histories are still checked |
| Simulation: "does not return" | Allowed | The excuse holds for any request of a seed in which a function hung, which is wider than needed. The call still counts as failed in the history |
| Simulation: time limits | Weaker, unlisted | A seed that may rebuild gets two more recovery times before calls must have ended, even if it never rebuilt. A hung function excuses a late deadline. Neither touches values |
| `MovesTest` | Weaker in time only | Moves may go on for two seconds more, and must then stop wholly. [The test was wrong](../bugs/moves-test-passed-by-its-seed.md), by its author's figures |
| `TableTest.futuresEndWhileAnUpdateBlocksTheEngine` | As strict | It takes either ending, but now checks the value against it |
| `SlowStoreTest`, `DeadShardTest`, `KnownOverloadIssuesTest`, `LimitsOfWorkTest` | Stricter | There are more seeds, and expected failures became assertions |

The replacement programs were read and not run. They are not in the repository, so nothing runs them again.
Of `PermitTest`, `StandbyRulesTest`, `RivalCoordinatorTest`, `LastReplicasTest` and `GatewayRejoinTest`, and of the new tests that follow them, only the cases' names were read.
Most other new tests, the tests' stand-ins for the coordinator, and the programs that were deleted because they pass unchanged were not read.
