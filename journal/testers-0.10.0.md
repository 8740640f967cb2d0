# What the tests of 0.10.0 found

Eight model-run tests used the product. The first three ran on 0.9.1, and the others on its fixes. [The lists of programs](../testing/faults) say which finds are still open.

| Part | Finds | Among them | What held |
|---|---|---|---|
| Requests | 5 | `LateRetryHearsNamesakesOutcome`, `OldChangesFollowMissed` | |
| Servers and tools | 10 | `FinishedImportOverwritesGame`, `ExpiredIntermediateIsAdmitted` | Of 1,220,424 calls under TLS and faults, none was lost, doubled or stale |
| Clients and PostgreSQL | 7 | `FastClockBlocksRestore`, `NestedLinkedMapLosesOrder` | 449,390 calls with 56 faults broke no rule on safety. 54 violations of rules on time, on three shared cores, were not traced |
| Values and deploys | 9 | `SecondRunOfCreatorLosesGold`, `TimerPaysGemsForGold` | |
| History and ids | 6 | `ItemsIdSkipsWriteToOtherKey`, `OldReaderSeesFalsePartner` | |
| Repairs | 3 | `TrustDiskInUpgradeStopsRecording` | |
| Servers | 3 | `RetryAfterSetBackRunsTwice` | |
| Commands | 5 | `KilledMemberMakesImportDropLines`, `RestoreRefusesOwnValue` | |
