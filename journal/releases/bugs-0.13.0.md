# Where the bugs of 0.12.0 stand

The programs that were open in 0.12.0 itself are in `testing/faults/open.txt`, and none of those has been tried again.
Some fixes leave a narrower case, which the [known issues](../../docs/known-issues.md) list.

## Known when 0.13.0 began

85 of 90 are fixed.

| Program | State | Told in |
|---|---|---|
| `ErasedBytesStayInPostgres` | **Not begun** |  |
| `FailFastFailsInCleanStop` | **Not begun** |  |
| `LoneWideTransactionNeverRuns` | **Not begun** |  |
| `OutageBusiesMembers` | **Not begun** |  |
| `WatchedKeyUnwritableWithoutCoordinator` | **Not begun** |  |
| `AddShardEndsSourceServer` | Fixed | [many-topics-in-moves](../bugs/many-topics-in-moves.md) |
| `AddShardStallsOnManyTopics` | Fixed | [many-topics-in-moves](../bugs/many-topics-in-moves.md) |
| `AppliedEraseKeepsArguments` | Fixed | [half-done-erase](../bugs/half-done-erase.md) |
| `AppliedTransferSaysNotRun` | Fixed | [first-call-unverified](../bugs/first-call-unverified.md) |
| `CacheMakesOldValuesUnreadable` | Fixed | [dropped-setter-lost-gold](../bugs/dropped-setter-lost-gold.md) |
| `CanaryLocksOldBuildOutOfSeason` | Fixed | [new-subject-began-at-newest-version](../bugs/new-subject-began-at-newest-version.md) |
| `ClosedHttpsConnectionsKeepFiles` | Fixed | [https-under-conscrypt](../bugs/https-under-conscrypt.md) |
| `CopiedClusterLosesTimers` | Fixed | [export-left-timers](../bugs/export-left-timers.md) |
| `DamagedTableIsNotNamed` | Fixed | [damaged-table-unnamed](../bugs/damaged-table-unnamed.md) |
| `DeclaredVersionHidesChange` | Fixed | [declared-version-had-a-weaker-check](../bugs/declared-version-had-a-weaker-check.md) |
| `DroppedSetterLosesGold` | Fixed | [dropped-setter-lost-gold](../bugs/dropped-setter-lost-gold.md) |
| `EraseNeverReturns` | Fixed | [erase-never-returns](../bugs/erase-never-returns.md) |
| `FactoryLosesMovedGold` | Fixed | [dropped-setter-lost-gold](../bugs/dropped-setter-lost-gold.md) |
| `FailedServerNeverExits` | Fixed | [failed-server-never-exits](../bugs/failed-server-never-exits.md) |
| `FullHeapStopsFollowersForGood` | Fixed | [full-heap-stops-followers](../bugs/full-heap-stops-followers.md) |
| `HttpPutWipesField` | Fixed | [put-wipes-field](../bugs/put-wipes-field.md) |
| `HttpRefusesWebCertificate` | Fixed | [https-under-conscrypt](../bugs/https-under-conscrypt.md) |
| `HttpSaysNotRunOfAppliedCall` | Fixed | [first-call-unverified](../bugs/first-call-unverified.md) |
| `IdenticalRetryIsCalledReuse` | Fixed | [http-forms](../bugs/http-forms.md) |
| `IdleConnectionsShutOutHttp` | Fixed | [http-connections](../bugs/http-connections.md) |
| `ImportTakesTextForNumber` | Fixed | [operators-values](../bugs/operators-values.md) |
| `ImportedLotsAreNotFound` | Fixed | [index-read-raw-json](../bugs/index-read-raw-json.md) |
| `ImportedTimeFreezesPlayer` | Fixed | [operators-values](../bugs/operators-values.md) |
| `IndexMakesEraseNeedEveryShard` | Fixed | [index-makes-erase-need-every-shard](../bugs/index-makes-erase-need-every-shard.md) |
| `IndexOmitsOlderValues` | Fixed | [index-read-raw-json](../bugs/index-read-raw-json.md) |
| `IndexShowsWriteLostInFailover` | Fixed | [index-shows-write-lost-in-failover](../bugs/index-shows-write-lost-in-failover.md) |
| `InfiniteScoresSortAsText` | Fixed | [index-read-raw-json](../bugs/index-read-raw-json.md) |
| `InterruptedClearDeletesLaterWrites` | Fixed | [interrupted-clear](../bugs/interrupted-clear.md) |
| `LargeTransactionCostsLease` | Fixed | [large-transaction-costs-lease](../bugs/large-transaction-costs-lease.md) |
| `LastDateSortsFirst` | Fixed | [index-read-raw-json](../bugs/index-read-raw-json.md) |
| `LongRefillNeverEnds` | Fixed | [long-refill](../bugs/long-refill.md) |
| `LostClientKeepsHttpFull` | Fixed | [http-connections](../bugs/http-connections.md) |
| `ManualsMirrorKeepsErasedKey` | Fixed | [mirror-keeps-erased-key](../bugs/mirror-keeps-erased-key.md) |
| `ManyKeysReadFillsHeap` | Fixed | [http-fills-heap](../bugs/http-fills-heap.md) |
| `ManyTopicsStopBackups` | Fixed | [many-topics-in-backups](../bugs/many-topics-in-backups.md) |
| `MigrateSwitchesWithNoBuildRunning` | Fixed | [migrate-switched-with-no-build](../bugs/migrate-switched-with-no-build.md) |
| `MigratedKeysMissFromIndex` | Fixed | [migrated-value-lacked-fields](../bugs/migrated-value-lacked-fields.md) |
| `MigratedValueTakesNewDefault` | Fixed | [migrated-value-lacked-fields](../bugs/migrated-value-lacked-fields.md) |
| `MigrationEmptiesIndex` | Fixed | [migrated-value-lacked-fields](../bugs/migrated-value-lacked-fields.md) |
| `MigrationMakesIntegerOfDouble` | Fixed | [migrated-value-lacked-fields](../bugs/migrated-value-lacked-fields.md) |
| `MigrationSkipsRenamedField` | Fixed | [migration-passed-over-former-name](../bugs/migration-passed-over-former-name.md) |
| `MirrorEndsAtHandlersError` | Fixed | [full-heap-stops-followers](../bugs/full-heap-stops-followers.md) |
| `NewRankingMissesWriteForGood` | Fixed | [new-ranking-misses-write](../bugs/new-ranking-misses-write.md) |
| `OldBuildDropsKeyFromRanking` | Fixed | [index-read-raw-json](../bugs/index-read-raw-json.md) |
| `OneBodyMakesKeysUnwritable` | Fixed | [body-changes-the-process](../bugs/body-changes-the-process.md) |
| `OneErasureFillsEveryDisk` | Fixed | [erasure-fills-disks](../bugs/erasure-fills-disks.md) |
| `OpenApiGivesWrongTypes` | Fixed | [http-forms](../bugs/http-forms.md) |
| `OtherCallPassesForRetry` | Fixed | [other-call-under-exceptions-id](../bugs/other-call-under-exceptions-id.md) |
| `OwnCodecsPassForEachOther` | Fixed | [codec-passed-for-another](../bugs/codec-passed-for-another.md) |
| `ParkedResultsEndHealthyShard` | Fixed | [parked-results](../bugs/parked-results.md) |
| `PausedOldBuildIsLockedOut` | Fixed | [pause-passed-for-stop-in-migration](../bugs/pause-passed-for-stop-in-migration.md) |
| `PrefixMissesTextThatLooksLikeTime` | Fixed | [index-read-raw-json](../bugs/index-read-raw-json.md) |
| `ProtobufPutWipesNewField` | Fixed | [put-wipes-field](../bugs/put-wipes-field.md) |
| `QueriesBesideDumpStopOtherWrites` | Fixed | [queries-beside-dump](../bugs/queries-beside-dump.md) |
| `QueryOfOtherTypeFindsNothing` | Fixed | [index-read-raw-json](../bugs/index-read-raw-json.md) |
| `RankingsNeverCatchUp` | Fixed | [rankings-never-catch-up](../bugs/rankings-never-catch-up.md) |
| `RefusedDeliveryDestroysGold` | Fixed | [refused-delivery](../bugs/refused-delivery.md) |
| `RestartReplaysPatchesSlowly` | Fixed | [slow-replay-of-patches](../bugs/slow-replay-of-patches.md) |
| `RestartsKeepErasedBytes` | Fixed | [restarts-keep-erased-bytes](../bugs/restarts-keep-erased-bytes.md) |
| `RestoreRevivesWithdrawnToken` | Fixed | [restore-revives-token](../bugs/restore-revives-token.md) |
| `RestoredAuctionNeverCloses` | Fixed | [timers-end-not-in-history](../bugs/timers-end-not-in-history.md) |
| `RetiredFieldBlocksRepairs` | Fixed | [migration-passed-over-former-name](../bugs/migration-passed-over-former-name.md) |
| `RetryMisreadsFirstResult` | Fixed | [first-result-in-another-codec](../bugs/first-result-in-another-codec.md) |
| `ReturningServerFillsItsDisk` | Fixed | [returning-server-disk](../bugs/returning-server-disk.md) |
| `RollbackLeavesUnreadableValues` | Fixed | [declared-version-had-a-weaker-check](../bugs/declared-version-had-a-weaker-check.md) |
| `RollbackStrandsTimers` | Fixed | [new-subject-began-at-newest-version](../bugs/new-subject-began-at-newest-version.md) |
| `RolledBackFieldBreaksMigration` | Fixed | [migration-passed-over-former-name](../bugs/migration-passed-over-former-name.md) |
| `SlowClockShowsExpiredPast` | Fixed | [slow-clock-shows-expired-past](../bugs/slow-clock-shows-expired-past.md) |
| `StaleIfMatchUndoesReordering` | Fixed | [http-forms](../bugs/http-forms.md) |
| `SweepPassesLeadRound` | Fixed | [sweep-passes-lead-round](../bugs/sweep-passes-lead-round.md) |
| `TrustDiskForgetsKindOfCodec` | Fixed | [codec-passed-for-another](../bugs/codec-passed-for-another.md) |
| `TrustDiskRevivesWithdrawnToken` | Fixed | [restore-revives-token](../bugs/restore-revives-token.md) |
| `UnappliedClearDeletesKeys` | Fixed | [interrupted-clear](../bugs/interrupted-clear.md) |
| `UnappliedDiscardDropsHistory` | Fixed | [settings-said-not-applied](../bugs/settings-said-not-applied.md) |
| `UnappliedIndexCallsTakeEffect` | Fixed | [settings-said-not-applied](../bugs/settings-said-not-applied.md) |
| `UpgradeByAdminStopsOwnersGateway` | Fixed | [upgrade-by-admin](../bugs/upgrade-by-admin.md) |
| `UpgradeEndsGatewayAtRepeatableRead` | Fixed | [upgrade-at-repeatable-read](../bugs/upgrade-at-repeatable-read.md) |
| `VersionEndsCheckOfConverter` | Fixed | [declared-version-had-a-weaker-check](../bugs/declared-version-had-a-weaker-check.md) |
| `WaitingPagesExhaustHeap` | Fixed | [waiting-pages-exhaust-heap](../bugs/waiting-pages-exhaust-heap.md) |
| `WatchersFillHeap` | Fixed | [http-fills-heap](../bugs/http-fills-heap.md) |
| `WideNumbersGoOutBare` | Fixed | [http-forms](../bugs/http-forms.md) |
| `WithdrawnTokenStillWrites` | Fixed | [http-connections](../bugs/http-connections.md) |
| `WokenRollbackUndoesMigration` | Fixed | [pause-passed-for-stop-in-migration](../bugs/pause-passed-for-stop-in-migration.md) |
| `WriteBackInDeployChangesUnits` | Fixed | [put-in-another-version](../bugs/put-in-another-version.md) |
| `WriteOnlyTokenReadsFields` | Fixed | [put-wipes-field](../bugs/put-wipes-field.md) |

## Found since

67 of 77 are fixed.

| Program | State | Told in |
|---|---|---|
| `AddedOptionalStopsMigration` | **Not begun** |  |
| `CanaryBeginsSeasonAtVersionZero` | **Not begun** |  |
| `ManySettingsStallMember` | **Partly fixed** | [many-settings-stall-member](../bugs/many-settings-stall-member.md) |
| `OtherServicesMigrationLocksOutOldBuild` | **Not begun** |  |
| `RebuildLetsOldMemberBackIn` | **Not begun** | [rebuild-in-roll-locks-out](../bugs/rebuild-in-roll-locks-out.md) |
| `RepairInUpgradeRevivesToken` | **Not begun** |  |
| `TokensShardStopsAllHttp` | **Not begun** |  |
| `VersionDropsSetterUnscanned` | **Not begun** |  |
| `WarmCommandHangsItsCaller` | **Not begun** |  |
| `WriteOnlyTokenCannotPutWholeValue` | **Not begun** | [put-wipes-field](../bugs/put-wipes-field.md) |
| `BusyExecutorEndsListeners` | Fixed | [full-heap-stops-followers](../bugs/full-heap-stops-followers.md) |
| `CanaryMisleadsQueryCommand` | Fixed | [joined-definitions](../bugs/joined-definitions.md) |
| `DeployMakesImportDropLines` | Fixed | [deploy-makes-import-drop-lines](../bugs/deploy-makes-import-drop-lines.md) |
| `DerivedDefaultDropsKeyFromRanking` | Fixed | [index-check-of-migrations](../bugs/index-check-of-migrations.md) |
| `DroppedIndexComesBack` | Fixed | [dropped-index-comes-back](../bugs/dropped-index-comes-back.md) |
| `DroppedSetterLiftsBans` | Fixed | [mistakes-in-the-fixes-of-versions](../bugs/mistakes-in-the-fixes-of-versions.md) |
| `HarmlessMigrationStopsQueries` | Fixed | [index-check-of-migrations](../bugs/index-check-of-migrations.md) |
| `HistoryOutgrowsManualsDisk` | Fixed | [log-outgrows-disk](../bugs/log-outgrows-disk.md) |
| `HistoryReadStopsPurchases` | Fixed | [client-bytes-read-as-stored](../bugs/client-bytes-read-as-stored.md) |
| `HttpAtOnceFillsHeap` | Fixed | [http-fills-heap](../bugs/http-fills-heap.md) |
| `HttpRefusesItsOwnDouble` | Fixed | [client-bytes-read-as-stored](../bugs/client-bytes-read-as-stored.md) |
| `HttpSkipsKotlinChecks` | Fixed | [client-bytes-read-as-stored](../bugs/client-bytes-read-as-stored.md) |
| `HttpUndoesConstructorsLimit` | Fixed | [client-bytes-read-as-stored](../bugs/client-bytes-read-as-stored.md) |
| `IfVersionOverwritesNewerWrites` | Fixed | [if-version-compared-bytes](../bugs/if-version-compared-bytes.md) |
| `ImportBesideCanaryLosesField` | Fixed | [operators-values](../bugs/operators-values.md) |
| `ImportStopsCheckingAfterDeploy` | Fixed | [operators-values](../bugs/operators-values.md) |
| `ImportSwellsHistory` | Fixed | [import-swells-history](../bugs/import-swells-history.md) |
| `ImportThroughReaderLosesItems` | Fixed | [operators-values](../bugs/operators-values.md) |
| `IndexKeepsFirstDefault` | Fixed | [joined-definitions](../bugs/joined-definitions.md) |
| `IndexKeepsTypeOfOldVersion` | Fixed | [joined-definitions](../bugs/joined-definitions.md) |
| `KeysTimersHideFailingOne` | Fixed | [keys-timers-cut-before-sorting](../bugs/keys-timers-cut-before-sorting.md) |
| `KotlinUnsignedRanksLast` | Fixed | [client-bytes-read-as-stored](../bugs/client-bytes-read-as-stored.md) |
| `LargePutWithoutNullsNeverLands` | Fixed | [put-wipes-field](../bugs/put-wipes-field.md) |
| `LongNameInPutFillsHeap` | Fixed | [put-wipes-field](../bugs/put-wipes-field.md) |
| `LongRefusalCostsLease` | Fixed | [large-transaction-costs-lease](../bugs/large-transaction-costs-lease.md) |
| `ManySubtypesRefuseIndex` | Fixed | [subtypes-in-indexes](../bugs/subtypes-in-indexes.md) |
| `MigrateDiscardsNextVersionsField` | Fixed | [mistakes-in-the-fixes-of-versions](../bugs/mistakes-in-the-fixes-of-versions.md) |
| `MigrateOutrunsCheckOfIndex` | Fixed | [index-check-of-migrations](../bugs/index-check-of-migrations.md) |
| `MoveInRollEndsOldReplicas` | Fixed | [move-in-roll-ends-old-replicas](../bugs/move-in-roll-ends-old-replicas.md) |
| `MovedItemLosesItsField` | Fixed | [put-wipes-field](../bugs/put-wipes-field.md) |
| `OldAliasMisfilesNewField` | Fixed | [joined-definitions](../bugs/joined-definitions.md) |
| `PastShowsRenewedKeyAbsent` | Fixed | [renewed-key-absent-in-past](../bugs/renewed-key-absent-in-past.md) |
| `PendingMigrationSlowsQueries` | Fixed | [index-check-of-migrations](../bugs/index-check-of-migrations.md) |
| `PostgresRestoreRevivesWithdrawnToken` | Fixed | [restore-revives-token](../bugs/restore-revives-token.md) |
| `ProtobufPutDropsReservedField` | Fixed | [client-bytes-read-as-stored](../bugs/client-bytes-read-as-stored.md) |
| `ProtobufPutRefusesZero` | Fixed | [client-bytes-read-as-stored](../bugs/client-bytes-read-as-stored.md) |
| `PutInDeployDropsGivenField` | Fixed | [operators-values](../bugs/operators-values.md) |
| `PutOfFileTakesTextForNumber` | Fixed | [operators-values](../bugs/operators-values.md) |
| `PutResetsFieldWithDerivedDefault` | Fixed | [put-wipes-field](../bugs/put-wipes-field.md) |
| `RebuildInRollLocksOutOldMember` | Fixed | [rebuild-in-roll-locks-out](../bugs/rebuild-in-roll-locks-out.md) |
| `ReinterpretedFieldMisleadsIndex` | Fixed | [index-check-of-migrations](../bugs/index-check-of-migrations.md) |
| `RemovedItemIsCalledDroppedField` | Fixed | [put-wipes-field](../bugs/put-wipes-field.md) |
| `RenameLocksOutPlayersInMigration` | Fixed | [mistakes-in-the-fixes-of-versions](../bugs/mistakes-in-the-fixes-of-versions.md) |
| `RenamedMapKeyLeavesRanking` | Fixed | [joined-definitions](../bugs/joined-definitions.md) |
| `RetriedDropLeavesIndex` | Fixed | [dropped-index-comes-back](../bugs/dropped-index-comes-back.md) |
| `RetryWithNullFieldLosesResult` | Fixed | [http-forms](../bugs/http-forms.md) |
| `RollRefusesRepairOfOwnCodec` | Fixed | [operators-values](../bugs/operators-values.md) |
| `RollRefusesSoundIfMatch` | Fixed | [roll-changed-tags](../bugs/roll-changed-tags.md) |
| `RollbackOutrunsCheckOfIndex` | Fixed | [index-check-of-migrations](../bugs/index-check-of-migrations.md) |
| `ScanForMovedFieldNeverEnds` | Fixed | [scan-for-moved-field-never-ends](../bugs/scan-for-moved-field-never-ends.md) |
| `ScanForMovedFieldOutlastsStart` | Fixed | [scan-for-moved-field-never-ends](../bugs/scan-for-moved-field-never-ends.md) |
| `SetterLocksOutPlayersInMigration` | Fixed | [mistakes-in-the-fixes-of-versions](../bugs/mistakes-in-the-fixes-of-versions.md) |
| `SlowCodecStopsImport` | Fixed | [operators-values](../bugs/operators-values.md) |
| `SlowCommitsStallAddShard` | Fixed | [slow-commits-stall-move](../bugs/slow-commits-stall-move.md) |
| `SlowCommitsStopBackups` | Fixed | [slow-commits-stop-backups](../bugs/slow-commits-stop-backups.md) |
| `SlowFollowerFillsLeadersDisk` | Fixed | [long-refill](../bugs/long-refill.md) |
| `SoldTwinWipesKeptItem` | Fixed | [put-wipes-field](../bugs/put-wipes-field.md) |
| `StalledWatchersHoldUpOtherKeys` | Fixed | [stalled-watchers-held-up-small-keys](../bugs/stalled-watchers-held-up-small-keys.md) |
| `TimedOutPutAllStallsHealthyShard` | Fixed | [message-digested-its-write](../bugs/message-digested-its-write.md) |
| `TimedOutWritesEndLate` | Fixed | [message-digested-its-write](../bugs/message-digested-its-write.md) |
| `TransactionIsDatedBeforeEarlierWrite` | Fixed | [renewed-key-absent-in-past](../bugs/renewed-key-absent-in-past.md) |
| `TypedMigrationLosesMovedGold` | Fixed | [mistakes-in-the-fixes-of-versions](../bugs/mistakes-in-the-fixes-of-versions.md) |
| `TypedMigrationMisreadsEarlierVersion` | Fixed | [mistakes-in-the-fixes-of-versions](../bugs/mistakes-in-the-fixes-of-versions.md) |
| `UnsetFieldEndsCheckOfMigration` | Fixed | [mistakes-in-the-fixes-of-versions](../bugs/mistakes-in-the-fixes-of-versions.md) |
| `UpgradeEndsVersionedService` | Fixed | [mistakes-in-the-fixes-of-versions](../bugs/mistakes-in-the-fixes-of-versions.md) |
| `WideningCorruptsKotlinUnsigned` | Fixed | [migration-changed-kotlin-bits](../bugs/migration-changed-kotlin-bits.md) |
| `WrappedSubtypesLeaveIndexEmpty` | Fixed | [subtypes-in-indexes](../bugs/subtypes-in-indexes.md) |
