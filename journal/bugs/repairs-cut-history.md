# A repair hid history whose records were there

Model-run tests of the servers and of the operator's tools found two ways in which `at` came to refuse such times.

| Program | Cause | Fix |
|---|---|---|
| `LostShardCutsHealthyHistory` | An emptied shard noted the time of its loss as the table's horizon. A move or a backup made the later of two horizons that of all keys | The time is kept for the ranges of keys that were lost, and moves with them |
| `SettingBeforeRestoreCutsHistory` | The new cluster's setting and the backup's were merged, and the one that began later won | A shard that has been given a setting refuses a backup, before anything is loaded |

Letting the backup's setting win was weighed. Records are filed under their era, and every copy of a setting yields to a later era, so the new cluster's could still have come back and dropped them.

## Cost

A script must run `keep-history` after `restore`. A backup that holds such a loss needs 0.10.0. A horizon that 0.9.1 has already merged stays, since nothing says whose it was.

## Tests

`ResumedShardTest.onlyTheLostKeysHistoriesBeginAtTheLossAfterAMoveOrARestore` and `RestoredVersionsTest.aStoreWithASettingOfItsOwnIsRefusedUntouched`.

## A third way

A model-run test of these fixes found `RestoreAfterTrustDiskCutsHistory`, which 0.9.1 shows too. A shard lost its disk just after a restore, and got `trust-disk` and the backup again. It kept the time of its loss, though the records were back.
A shard now forgets its losses when it begins to load a backup (`ResumedShardTest.aBackupThatIsLoadedAfterTheLossBringsItsWholeHistory`).
