# A restore that was cut off in its last stage could not finish

A model-run test of the product's guards found it, with `RestoreCutInLastStageCannotFinish`. `restore` was killed after one of two shards had been told to serve. After one write there, every further run was refused, and the other shard served nothing.

## Cause

A shard that had loaded the file and been used refused the check, just as one that holds other data does.

## Fix

Such a shard answers the check with `Loaded`, and the command loads the file into the others alone. They get all of it again, since one of them may have lost its disks meanwhile. If every shard has loaded it and one has been used, the command still refuses:
the operator may expect it to take the data back. No state changes, so replicas of two releases agree.

A second round that opens the shards would only have moved the same moment.

## Cost

One new message, at level 0.7. With earlier servers the command is refused as before.

## Tests

`BackupTest.aRestoreThatIsCutOffInItsLastStageFinishesThoughAShardHasBeenWritten`. Without the fix its second run got "The store has been used".
