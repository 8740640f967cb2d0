# A restore outlasted its timeout

A model-run test of the core saw `restoreOneSided` take 3.98 s under faults, with a timeout of 3 s.

## Cause

A restore makes several calls in a row, and each had the whole timeout.

## Fix

They share a `SharedTimeout`. The pages that `restore` reads to find the other sides still have one each, as `History` says, or a key with a long history could never be restored.

That fix left out the check against the table's entry, as a reading found. It took the time that was left once, and gave that to each of its calls: up to three reads, a census, and the end of a hold. It now asks anew for each.

## Cost

None.

## Test

`HistoryTest.theStepsOfARestoreShareOneTimeout`, and `theReadsOfATablesEntryShareARestoresTimeout`, which failed without the second fix. The end of a hold takes the same path, and has no test of its time.
