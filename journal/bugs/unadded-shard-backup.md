# A shard that was never added blocked backups

The simulation's backups had shown it, and a model-run test repeated it on real processes with `UnaddedShardBlocksBackup`. After an interrupted `add-shard`, `backup` waited 60 s and blamed a running shard.

## Cause

The command held every shard in the cluster file. One that was never added has no map, and answers nothing.

## Fix

`BackupCut` starts with the shards of the coordinator's map, or the founding ones if that cannot be had. After each cut it reads the held shards' own maps, and tries again with the shards that the newest lists. So a
cut that falls into an adoption is now tried again too, within the same five tries.

Holding fewer shards than the file lists opened a question that an old file had always posed. A shard that is not held can adopt a range during the hold, and commit a transfer with a held one. No key can go to a shard that is not in
the source's map, so the command holds every shard of that map, with keys or without, and a leader reports its hold as broken if its map changed after its cut. Leaders of earlier releases do not, and keep that window of under a second.

## Cost

A cluster file that lacks a shard is refused as soon as that shard is in the map, even before it has keys.

## Tests

`WholeBackupTest.aShardThatWasNeverAddedIsNotCalled` and `aShardThatIsAddedDuringTheHoldIsNotLeftOut`, and `UnfinishedChangeTest.aShardThatIsListedButWasNeverAddedHoldsUpNoBackup`. All failed with the old code.
`./leasehold sim --seeds 400 --fault BACKUP` restored and checked 3,409 backups with no violation; 356 more failed under its faults.
