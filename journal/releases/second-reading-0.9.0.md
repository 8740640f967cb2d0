# A second reading of the tests that 0.9.0 changed

A fault test may be replaced only by one as strict, checked by someone who did not write the change. This reading is model-run, and the reader wrote none of the changes.
It read the differences in tests, checkers and the simulation between 0.8.0 (`a1cc4aab`) and `a6761c60`. The verdicts are by reading: it ran none of these tests, and no deleted program.
Of the tests that are new in 0.9.0, it read only the changes that their authors listed, and those after `08260fb2`.

*Allowed* means weaker, but required by a deliberate and documented change. *Unlisted* means that the authors' own lists did not name it.

## Not acceptable

| Test | Why | Then |
|---|---|---|
| `ArgumentsTest.storedFingerprintsMatchTheirRetries` | Retries were now matched by the earlier fingerprints, but another request was told apart only by today's. An earlier form that ignored a set's elements would have passed | Mended: it checks both ways |
| `sim --recovery` in `SimulationTest`. Unlisted | It draws from 11 disasters where it had 7, so 300 seeds met each old one 36% less often | Mended: 480 seeds |
| `FullMachineTest`, first case | It is new, but its load was made milder after it had failed: probes took all the CPU, and no write was answered. Only [the journal](../overload/queue-times.md) said so | Now a known issue. The milder test stays, and a further case has the first load |

## Allowed

| Tests | What is weaker | Why |
|---|---|---|
| `AddedFieldTest.aReadOfOneKeyLeavesAllOthersWritable`, deleted; writes that passed after a read in part in `UnknownFieldsTest` and `SchemaCommandsTest`; the grant beside a rune | Those writes are now refused, and a write after `--retire` may wait for the news | [Held fields](../values/held-fields.md). No check against a loss went, and more copies are refused |
| `RollingDeployTest` | Awards may be refused while an old instance runs | The hold. Each is repeated under its id and must then be answered. Any other request that met the hold would fail the test, as would an award after the rollback |
| `GameScenarioTest`, `TwoBuildsTest`, `SameValueTest`, `SchemaCommandsTest`, `AddedFieldTest.canary`, the audit's `FieldProbe` | The old build no longer comes first and stays | The hold would refuse their set-up. `AddedFieldTest` has that order |
| `AdmissionTest`, now `LaneTest` | The bars are the same, but the model's store reports its queue. For one that does not, a single case checks only the rate of answers | [Queue times](../overload/queue-times.md). A user's own store and older servers are protected later than in 0.8.0 |
| The simulation's check of deadlines. Unlisted | It excuses a machine that waits for a core | Only where cores are shared, which is new, and a known limit. The new fault changes every seed's draws |
| `LargeWritesCostElection`, `LostLeaderHoldsWrites`, deleted | No test limits a link, or times a write after a kill. `LargeRoundTest` runs a real group, but `PrecedenceTest` only the rule | A fixed bug's program is deleted. Neither could fail CI |
| The other deleted programs | They ran real processes, and most of their successors do not | The same. The reader did not compare each with its successor: it read some, and only the names of the rest |
| `SchemaEntryTest`'s `Longer`. Unlisted | A renamed place of an array was admitted, and now needs an alias | It looks like a reused place. `docs/upgrading.md` has the step |

## As strict, or stricter

| Tests | Why |
|---|---|
| `Accidents.mountSnapshots` | Two seeds failed, and the test was wrong: snapshots that lack nothing are no rollback, and putting the true folders back then is one. Now the snapshots always lack something. Its author traced only one of the two |
| `HurriedOldBuildTest`, `LateClockTest`, `SlowingStoreTest` | Expected failures became assertions, with the same set-ups |
| `StoreContract` | All 27 cases moved with the same text, which a script compared |
| `ReceiptContract`'s erasing writes | They are as members now send them. `ErasureTest`, `MigrationTest` and `TimeoutsTest` still send the earlier form |
| `HistoryAgeTest` | It had asserted a loss of records, and now asserts that they stay |
| `StandbysTest` | The set-up of the deleted case is now refused whatever is declared. The archiver has three more cases |
| `DurabilityTest` | It waited for a second server process, and now allows none |
| `DeposedPrimaryTest` | An outage now sends the process to the deposed host. The assertions stay |
| `ConnectionTest`, `OpeningTest`, `PgBouncerContractTest`, `TestServer` | They name the standby, and new numbers |
| `SchemaEntryTest` | The sample must still round-trip. Another default after a retirement is now refused |
| `ProtobufCodecTest` | The assertion that went is implied by the one after it |
| `ClassRulesTest`, `StoredStateTest`, `KotlinTest`, `TuningTest`, `FakeEnv`, `TestShards`, `ErasureTest`, `StoredFormatTest`, `hand-over.txt` | New names and helpers |
| The simulation's "rising ids" and partition maps | One more check, and wiring as in production |
| `DataCommandsTest`. Unlisted | `put` now refuses the bad bytes, so a member writes them |
| `SealedMessagesTest`, `StoredStateTest.lasting`, `PoolerTest`. Unlisted | New signatures. The first two check today's form only |
| `TwoBuildsTest`'s `delete`, `RetiredHostsTest`, `MissedFieldsTest`, `HistoryTest`. Unlisted | Another exception, one more case, more fields, another message |
| `deploy/check`; the lab's wait for a leader and the simulation's for service. Unlisted | Six replicas. The old callers of those waits excuse no server |

## The release's pages

The reader also compared the changelog, `docs/upgrading.md` and `docs/promises.md` with the code and the authors' notes, and reported these. The pages were corrected.

- The hold and `schema --retire` were said to apply to every table. They need JSON.
- A read of a padded list stops writes of its whole class, and a refused `delete` throws another exception than in 0.8.0. Neither was a step for users of 0.8.0. Nor was `Store.queuedNanos()`.
- `put` and `import` check a value against the entry, and not against a class. The fixes for a late clock and an interrupted `cluster up` are narrower than was said.
- P11 left out a change of the time to keep, the availability table left out keys locked on other shards, and the timing table the 10 ms of a second stuck function.
- Blocked functions were said to add up no longer. Those that block for under 100 ms still do.
