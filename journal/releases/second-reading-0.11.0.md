# A second reading of the tests that 0.11.0 changed

The reader is a model, and wrote none of these changes. Verdicts are by reading, unless a row says that something was run.

## What was read

| Range | |
|---|---|
| 0.10.0 (c272dcfb) to 5f4986ec, and from there to 3a013118 and to 3346de07 | Each hunk that removes a line from an existing test, checker or program. In the first part also all additions to the simulation's own code. No program left the lists, or went from `always` to `timing` |
| 0.9.1 to 0.10.0 | The same hunks |
| eaa68b0d to a1cc4aab, and a6761c60 to c7e377cf, which earlier readings skipped (J86) | The same hunks, as one difference for each range, and not commit by commit |

Not read: hunks that only add lines, though an added `return` could loosen a test; new files, but for `OverrunShardTest`; a test that was both added and loosened inside one range;
the test kit's contracts, which are under `src/main`; and all after 3346de07, but for [the last changes](#the-last-changes). The new search in `Serializer` was only skimmed, since `Replay` checks each order that it finds. The lab's changes were skimmed.

## Made strict again

Each passes. [Another model has read them](#a-reading-of-those-changes).

| Test | What had gone | Now |
|---|---|---|
| `DeploySeedsTest` | 200 of its 300 seeds, before it first landed | 300 |
| `StoredFormatTest` | The summary with a former horizon. No release sets one, and the field is gone | Those bytes must still open, with all else unchanged |
| `StandbysTest`'s lost connection | 7 s of commits | They are back, before the new member's read |
| `ConnectionSharesTest` | Deleted for a case with 16 connections alone | Back, with 4, 8 and 32 |
| The simulation's recovery | Any seed that might rebuild got 20 s more | Only one that has rebuilt |
| The simulation's "does not return" | Excused for every request of a seed with a hang | Only for one that was made before a hang began. That is still wider than the request that hung |

### A reading of those changes

Another model compared 4dfd487d and f9050710 with the tests as they stood before, and before they were loosened. It ran none. **None is weaker than it was just before.**

| Test | Verdict |
|---|---|
| `DeploySeedsTest` | Stricter. Only the count of seeds changed, which undoes b119afe5 |
| `StoredFormatTest` | Stricter. The new case has 0.10.0's very bytes, and pins all that is written back. It cannot assert the former horizon itself, as 0.10.0's did, since that field is gone. 0.10.0 gives its one step that could set it `Long.MAX_VALUE`, so it is always 0 |
| `StandbysTest` | Stricter. The first commit and the read are unchanged, and 7 s of commits come between them, as in 5438a031. That version also gave each commit a minute, where now only the whole test has a limit, of three |
| `ConnectionSharesTest` | The same bytes as the file that 57f761c4 deleted. The case that replaced it stays |
| The simulation's recovery | Stricter. The old condition still applies, with one more. A seed that has rebuilt keeps its extra time |
| The simulation's "does not return" | Stricter. The mark is set by the same hangs that were counted, and excuses only requests from before the last of them |

The same commit draws further random numbers in each rebuild, so those seeds take another course than before. That loosens no check.

## Weaker, and left so

| Test | What is weaker | Why it stays |
|---|---|---|
| `HotKeyTest.theHottestKeyOfASlowFleet…` | Its limit on lambdas was changed after it failed. Seed 1 has 0.25, which failed 0.3 and now passes | [The old test judged its seed](../testing/scenario-seeds.md). By those figures the new one catches a fall of the mean from 0.5 to 0.3 more often, and the other three limits hold on eight seeds. It would miss one seed's fall to 0.11. The reader did not repeat the 20 seeds |
| `ArgumentsTest`, against receipts of 0.9.0 to 0.10.0 | A cart or tally behind a cipher was "another request", and an added default that is not null "a retry". Both now hear "unverified" | The product tells less than it did, until those receipts expire. The answer claims nothing false, and the test pins it |
| `ArgumentsTest.noChangeToItsClass…` | A field that only the retry has set no longer passes as a retry. `Cost.note` was renamed | The first was a bug (J12). With one name, null against a text is rightly another request |
| `WorkerTest`'s slow handler | It keeps its part only once it is known to be slow | That is the fix for hung handlers |
| `RetryTest`, two cases | They retry through a view with the first call's time to live | Another time to live is now another request |
| `RetryTest`, `OrderScenarioTest`, `ReleasedReceiptsTest`, the simulation's `Answer`, `PermanentPutUnderUsedIdExpires` | "Unverified" takes the place of "already applied", and the program takes it for "reused" too | It claims no success. The simulation still requires such a request to have been applied |
| `BeginningTest` | `trust-disk` gets `--accept-lost-settings` | The command now needs it there |
| `MovesTest` | Two more seconds, since 0.8.0 | [The test was wrong](../bugs/moves-test-passed-by-its-seed.md) |
| Copies in `UnknownFieldsTest`, `TwoBuildsTest`, `ProtobufCodecTest` and `RebuiltCopyLosesNewField`, 0.8.0 | The refused value is a rebuilt one, and no longer the one that was read | The refusal of a rebuilt copy is the harder case. These cases no longer assert that of the very object |
| `Records`, 0.9.0 | A missing twin is excused by its request's start, not by its commit | Only writes that start later are promised a record. It also lost an excuse for erasures |
| `HistorySettingTest`, 0.9.0 | It counts three records, where it listed their positions | Their order is checked beside it |
| `TermsTest` and `StoredStateTest`, 0.9.0 | Three cases were deleted | They tested code that is gone. `OldCallersTest` and `ArgumentsTest` have such cases, which were not compared one by one |
| `Simulation`, 0.9.0 | Seeds with `--feed` or `--timers` skip the check for leaks | Their members are never silent. No other check takes its place |

## As strict, or stricter

- `TrustDiskInUpgradeStopsRecording`, `SlowStoreTest`, `PurgedKeyTest`, `SchemaEntryTest`, `TlsTrustTest`, `ImportOnceTest`, `RestoredStore` and `Consumers` require more. `RestoredStore` has its exact version back, which 0.10.0 had made a least one.
- `LostDialTest`, `ErasureAndReadAheadTest`, `KnownIssuesTest`'s hung function and `UnfitMemberTest`'s late timer turn expected failures into assertions, with limits as tight or tighter. `LostDialTest`'s old case now lets its dial connect first.
- Spring's `LifecycleTest` asks again when a poll has no answer in a second. It still needs a refusal, within the same time.
- `KnownRepairIssuesTest` lost a case whose bug is fixed. `LegendTest` and `FieldEncodingsTest` expect added facts.
- `OverrunShardTest` counts answers in its window, whenever their calls began. That is what a rate of answers means. Its first draft is not in the history.
- `FullMachineTest` excused lost leases in 0.9.0, and no longer does. A search for an order that gives up has failed its seed since 0.9.0.
- The rest follow a signature, a version or a helper.

## The last changes

Another model, which wrote none of them, read each change to an existing test, sample or program from 348322e6 to ea0c2b06.

| Test | Verdict |
|---|---|
| `PausedMemberOutlivesTrustDisk` | As strict. One absent read still fails it. It now passes only on a refusal that names the repair, where any value passed before. It asks for 15 s and not 30, but that refusal is for good. It does not reach what is left of the bug, which `KnownStaleMemberTest` now does |
| `HorizonRepairTest.aMoveCarriesTheDateOfPurgedKeys` | Stricter for the purged request, which it retries each second. But it had lost the move out of a shard that is already repaired, and the retry of a request that ran in between. Those are back as `aMoveAfterTheRepairLetsNoRetryRun`, which the reader wrote and nobody else has read |
| `HorizonRepairTest.afterAnEarlierReleasesPurges…` | Both checks that no retry runs stay. **Weaker** in that an existing key need no longer take a write: [the product gave that up](../bugs/retry-ran-twice-after-lowering.md). It is a known issue, and the expected failure now covers that key too |
| `StoredFormatTest`'s summary of version 6 | No release wrote that version, and the samples of 1 to 5 are unchanged. But it was the only sample of the dates at a summary's end, which 0.11.0 still writes. The reader has added `theDatesAtTheEndOfASummary` |
| `RegistrarTest`, `OverrunShardTest`, the lists of programs | Only additions, and one program that went from open to fixed |

`RetryRunsTwiceAtNextLeader` is a tester's program that CI does not run. `HorizonRepairTest.aKeyThatHasComeBack…` has each of its steps: two bounds, a purge, the lowering, the key's return, another leader and the retry.
It is as strict on the cause, since it fails if the retry may run at all. It imitates the earlier release's snapshot, and has no member. The reader ran it on the code before the fix, where it fails at that retry. The program itself ran once on the fixed code, and passed: the retry ended as too old at both leaders.

No document but the journal's accounts speaks of records of version 6 or of a horizon for each key, and the formats have tag 160.

## Programs that were deleted, or kept only as a patch

Each ran once, unchanged, on 4dfd487d, on four cores. CI runs none of them.

| Program | Result |
|---|---|
| `LostLeaderHoldsWrites` | Passes: the longest writes took 719, 721 and 737 ms, of 1,000 allowed |
| `LargeWritesCostElection` | Passes: 11 transactions and no election |
| `PooledSourcesStallFailover` | Passes: 49 ms after a reset, and 1.9 s after a promotion |
| `WideTransactionsWedgeHistory` | Passes: all 1,000 of the burst, and the next writes |
| `FrozenPrimaryBehindPoolers` | Passes, with every acknowledged write in the history. But writes stopped for 135 s; see below |
| `ChangedDatePatternSwapsDayAndMonth`, `ChangedTimeZoneShiftsInstant`, `DefaultBehindSerializerChanges` | Pass: the build is refused |
| `RetryAfterRenamedConstantSaysReused`, `RetryUndoesRetirement`, `EraseMissesArgumentsAfterTrustDisk`, `LostOwnerHoldsUpLivingOne` | Pass |
| `OldGatewayDeniesHistory` | Passes: the call times out, and gets no wrong answer |
| `LateClaimAfterSameRebuild`, `RemountedCoordinatorsReviveOwner`, `CutOffMemberStaysWithRetired2`, of [0.8.0's patch](../attempts/fixed-fault-programs-0.8.0.patch) | Pass, side by side on four cores. Its other programs were not run |

The first two are in e643a041's parent, and were not brought back. Both judge by time, and the second [has failed](requirements-37-39.md) beside a build, so on a full machine they would fail by chance.
So no test that CI runs limits the link between a shard's servers under large writes, or times a real write after a leader's death.

### The stop behind PgBouncer

Writes did not go on after the frozen standby had woken. The first guess was a pool full of commits that waited for it. Seven runs of that step alone, with more logging, stopped once more.
The standby's PgBouncer 1.18.0 had exited as it passed on a cancel request: `FATAL … disconnect_client(): bad client state: 0`. Its changelog has that as a bug of 1.18.0, fixed in 1.19.1, which was not tried.
With nobody to restart it, no standby could be asked, so Leasehold rightly answered nothing. The first run kept no log of the pooler, so its cause is inferred. The manual now names the versions.
