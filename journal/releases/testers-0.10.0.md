# What the tests of 0.10.0 found

Eight model-run tests used the product. The first three ran on 0.9.1, and the others on its fixes. [The lists of programs](../../testing/faults) say which finds are still open.

| Part | Finds | Among them | What held |
|---|---|---|---|
| Requests | 5 | `LateRetryHearsNamesakesOutcome`, `OldChangesFollowMissed` | 875,240 recorded calls with 42 power cuts lost nothing. One alarm on availability was not traced |
| Servers and tools | 10 | `FinishedImportOverwritesGame`, `ExpiredIntermediateIsAdmitted` | Of 1,220,424 calls under TLS and faults, none was lost, doubled or stale |
| Clients and PostgreSQL | 7 | `FastClockBlocksRestore`, `NestedLinkedMapLosesOrder` | 449,390 calls with 56 faults broke no rule on safety. 54 violations of rules on time, on three shared cores, were not traced |
| Values and deploys | 9 | `SecondRunOfCreatorLosesGold`, `TimerPaysGemsForGold` | The manual's deploy and rollback under load, and about 45 shapes of classes beside 0.9.1 |
| History and ids | 6 | `ItemsIdSkipsWriteToOtherKey`, `OldReaderSeesFalsePartner` | Refused restores, late retries and `keepFor`, beside 0.9.1 on both stores |
| Repairs | 3 | `TrustDiskInUpgradeStopsRecording` | Rolls from 0.9.1 and 0.7.2, and a dump of 400,000 rows whose raising was interrupted |
| Servers | 3 | `RetryAfterSetBackRunsTwice` | 400,000 erased timers stayed gone. About 18,000 writes under 11 faults had no violation |
| Commands | 5 | `KilledMemberMakesImportDropLines`, `RestoreRefusesOwnValue` | 125 checks of values through an upgrade and a rollback |

Of the 26 finds in the fixes, 22 were caused by the fixes themselves, and three of those lost or doubled a write. No such test has yet seen the fixes of those finds.

`ReportSlowsRecordedWrites`, a lead on 0.9.1 that a second run did not confirm, only compares rates, and so has no program here.

## Changed tests

Each test of a fix also read the changes to existing tests. All were as strict as before, except these, which are still to be mended:

- The simulation's `RestoredStore` checks only a lower bound of a restored version, where it checked the exact one.
- Two cases of `SchemaEntryTest` pass over an entry's new `TAKES` lines.
- `MigrationTest` never asserts that a look-up waits for the index, and `BillingRelayTest` counts a post to any path as billed.

No second reader has seen the later changes to `ShardTimeTest`, `ClockStopOutlastsUpgrade`, `DeployTableTest`, `UndoTest`, `PurgedKeyTest`, `HistoryTest`, `FeedTest`, `HistoryCommandsTest`, `WholeDatabaseTest` and `KnownOverloadsTest`.
In the last, the overloaded market stopped showing its bug at 2,000 calls a second once seeds took another course. It completed 3,991, 983 and 4,512 calls at 2,000, 4,000 and 8,000, against 3,000 at 300, so the test now tries all three.
