# Verdicts on the suspects of 0.9.1

A model's reading of the code, the manual and this journal listed 95 suspects, J1 to J95. These have a verdict in 0.10.0. The rest are not yet tried.

| Id | Suspect | Verdict |
|---|---|---|
| J1 | A copy into another class loses a field | Open: `FieldIsLostThroughAnotherType` |
| J11 | Timers and events read in a new sense | Fixed for what 0.10.0 writes with `Codecs.json`. Otherwise open: `ReleasedTimerReadsInNewSense` |
| J12 | A request with an added field passes as a retry | Open: `RequestWithAddedFieldPassesAsRetry` |
| J18 | `put` stores what no build reads | Fixed for types: `PutLeavesKeyUnreadable` |
| J27 | `trust-disk` refuses a second run | Fixed: `TrustDiskRefusesSecondRun` |
| J38 | A stale swap succeeds | Fixed, but for a case with ciphers: `StaleSwapLosesItem` |
| J39 | A returned field is dropped | Fixed, but for [two gaps](../docs/known-issues.md#with-no-program): `ReturnedFieldIsDropped` |
| J41 | An old build's start shortens a retention | Fixed for builds on 0.10.0: `OldBuildsStartCutsHistory` |
| J44 | Another request hears that it was applied | Open: `OtherRequestHearsAlreadyApplied` |
| J48, J49 | Gaps in the codec's checks | Open, with no program. J48 was only read |
| J50 | A name runs again while PostgreSQL lacks its index | Fixed: `MigrationTest` |
| J53 | Waiting callbacks take every thread | Open: `CombinedWaitsTakeEveryCallbackThread` |
| J54 | A read in part stops other keys | Open: `ReadInPartStopsOtherKeys` |
| J61 | A default that differs between JVMs refuses a build | Open: `DefaultOfOneProcessRefusesRestart` |
| J62 | Expired keys outgrow the sweeper | Open: `ExpiredKeysOutgrowSweeper` |
| J79 | 0.9.0 refuses a build after a rollback of the library | Only read. It is the released 0.9.0's behaviour |
| J80 | Two more false gaps in a feed | Open, with no program |
