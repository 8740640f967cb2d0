# After `trust-disk`, a shard recorded no history and no changes

A model-run test of the servers found it. In `TrustDiskRerunStopsRecording` the command was interrupted and run again, and 17 of 40 later writes reached neither history nor the consumer, while `status` exited with 0.
In `TrustDiskOnLastShardStopsRecording` none did, since the shard was the last one and the command left out its warning. A topic's time fell to 7 days in the same way.

## Cause

The command gave the settings back, and only in the run that gave the order. It counted the cluster file's founding shards to decide whether any other knew them.

## Fix

The shard serves nothing in a history from `trust-disk` until the coordinator has given it the settings, of which that keeps a copy. [The design](../replication/facts-after-repairs.md) has the options.
An emptied shard with a replica absent also stayed at a level that could log no setting, and no longer does.

## Cost

A repaired shard serves up to a second later. It waits while the coordinator's leader has heard neither a whole shard nor all of them. Its servers that answer, and the coordinators, must run 0.10.0.
The lease group has a new entry and file, `store-facts`.

## Tests

`RepairsTest`, `FactsCopyTest` and `ResumedShardTest.nothingIsServedOrMovedUntilThisHistoryIsResumed`.

## What the fix broke

A model-run test of the fix found `TrustDiskInUpgradeStopsRecording`. A shard of 0.9.1 tells the coordinator nothing, so an only shard that loses its folder during the upgrade leaves no copy. 0.9.1 told the operator to set them again,
and the new command did so only after a rebuild. It now asks the repaired shard, and says so whenever that has no setting (`RepairsTest.everyRunSaysSoIfNoSettingHasComeBack`).
The settings are still lost in that case. The coordinator could fetch them from an older shard with `ListHistory`, which has not been built.
