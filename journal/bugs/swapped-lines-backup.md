# A backup with two lines swapped lacked keys

A model-run test of the operator's tools found it, with `SwappedLinesBackupLosesKeys`. After an `add-shard`, `backup` with two shard lines swapped succeeded, and lacked two thirds of the keys.

## Cause

Once the map has changed, a shard may hold records that a move has brought early or left behind, and the command dropped every record that was not the listed shard's. With swapped lines that is all of them.

## Fix

There are two checks. `ShardCalls` asks every server of a shard which group it runs, before the first call to it; `restore` gets that too. And `Backups` drops a foreign row only if the shard's own summary says that it holds
others' records. Both work against servers of earlier releases.

## Cost

One round of status calls for each shard.

## Tests

`WholeBackupTest.shardsWhoseLinesAreSwappedAfterAMoveAreNotTakenForEmpty` and `UnfinishedChangeTest.aFileWithSwappedLinesRemovesNoShardAndMakesNoBackup`. Both failed with the old `Backups`.
