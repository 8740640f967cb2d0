# The second reading of changed tests for 0.9.1

A reader who wrote none of the changes went through each test, checker and fault program that was changed or removed between c7e377cf and 8f935f33.
Two tests were weaker, and `MarketTest` still is once bc66a991 is reverted. Nothing was run unless a row says so.

## Weaker

| Test | What changed | What would be as strict |
|---|---|---|
| `MarketTest.busyKeysGatherAndColdOnesStay` | It leaves out cold keys that have no owner. The old test was run, and fails with 16 members at skew 1.1: it counts 16 owners and "none". It was wrong too, since 15 owners and "none" passed. But the new one passes however many cold keys have lost their owner, if each member keeps one | Let the moves end, and then require an owner for every cold key |
| `ArgumentsTest`, in bc66a991 | `besideASetNoStateIsOverlooked` and half of `throughACipherNeitherANamesakeNorACollectionsOwnFieldIsOverlooked` required "reused". They then accepted "already applied" too, which a caller treats as a success. A withdrawal was no longer compared with the carts | The earlier assertions |

Both were then changed as the last column says.

## The simulation

| File | Verdict | Why |
|---|---|---|
| `Serializer` | As strict | Each order that a search finds, also the one without uncertain values, must pass the unchanged `Replay` against all steps. A mistake in `SingleKey` can only fail a sound history. The limit of each search stays, and giving up still fails a seed |
| The last backup (`Operator`, `Simulation`) | As strict | It must still be taken, of every shard that the coordinator shows. The operator only asks again, with no change, and the plan must end in the same 60 s. That a coordinator on retired folders can call an addition forgotten no longer fails a seed by chance |
| `Service` | As strict | Its checks moved to `OpenCalls`, with the same slack and the same excuses |
| `Node` | As strict | It models the product's new `executeWithNextTurn`, and checks nothing. A seed may now take another course, so an old seed that passes proves no fix |
| `pom.xml` | As strict | It limits the heap |
| `FullMachineTest` | Stricter | An expected failure became an assertion with the same bar and load, and that case may no longer lose a lease |
| `TwoBanksTest` | Stricter | Each of the same 12 seeds must answer 95%, where their mean had to reach 50% |
| `DeadShardTest` | As strict | One case makes 10,000 writes for 2,500 in the same 10 s, since the room that it must fill is four times as large. The old load was run, and passes too |
| `SearchTest` | Stricter | The new search is also compared with trying every order |
| `SmallMarketTest`, and the rest of `MarketTest` | As strict | Code moved. The old cases keep their seeds, loads and bars |

## Other tests

| File | Verdict | Why |
|---|---|---|
| `PrimaryTest` | As strict, on another path | The two old cases keep their assertions, but now wait for each host in turn. The first host is chosen by the same line either way. They no longer cover a plain reconnect |
| `OutgoingServerTest` | Stricter | The old case stays, with two more assertions |
| `OldCallersTest`, `ReleasedCodecTest`, `ReleasedEntryTest`, `ReleasedReceiptsTest` | Stricter | They add 0.9.0, and expect the same of earlier releases. `ReleasedEntryTest` adds a rollback |
| `RpcTest`, `SideThreadTest`, `SortedReadsTest`, `ReleasedGatewayTest` | As strict | A helper was extracted or given a setting, for new cases |
| `FingerprintsTest`, `FieldsInLeavesTest`, `JsonSettingsTest`, `StoredFormatTest`, `FeedBench`, `ReleasedCodec`, `Site` | As strict | They follow a signature or the version. What they expect stays |
| `LaneTest`, `DetourTest`, `TermsTest`, `FormsTest` and its two lists, `UnorderedDefaultsTest`, `ShardFeedTest`, `FeedTest`, `LabTest`, `ReshapeTest`, `TimerScenarioTest` | As strict | Lines were only added |

## Removed programs

Each has a test in its place. All but the last were run once at 5b291218 as 0.9.0 had them, and passed.

| Program | Its test |
|---|---|
| `LocaleOfHeldFormatGoesUnnoticed`, `ReorderedClassesGoUnnoticed` | `forms/refused.txt` |
| `MissedFieldStopsItsNamesake`, `UnsetHashSetHidesResult` | `OldBuildsProceduresTest` |
| `RetiredLastPlaceIsNeverDropped`, `UnsetPlaceInFormattedListStopsOldBuild` | `FieldsInLeavesTest` |
| `SharedDefaultRefusesEveryWrite` | `SharedDefaultsTest` |
| `ReuseWithIgnoredSecretPassesAsRetry` | `ArgumentsTest`. Without bc66a991 the bug is open, and needs its program |
| `SendToDownShardHoldsOthers` | `TimerScenarioTest` |
