# A backup during a move held erased results

A model-run test of the operator's tools found it, with `BackupKeepsErasedData`. Keys were erased, a backup began, and `add-shard` ran during the copy. The file held the erased results, and a restored cluster showed them.

## Cause

Receipts came from the backup's view, but the marks that erase them from the live store. A move deletes the marks at its source.

## Fix

Marks and horizon are now those of the view (`Storage.View.get`). The reverse mistake went with it: a result that was erased, or that expired, after the cut was blanked in a backup that still held the value.
The fix is in the shard's leader, so it counts once the servers are upgraded.

## Cost

None on the way of a commit. The look-ups moved from the shard's thread to the storage's.

## Tests

`WholeBackupTest.anErasedResultStaysOutWhenItsKeyMovesDuringTheCopy` and `aResultStaysWithItsValueWhenItIsErasedOnlyAfterTheCut`. Both failed with the old code.
