# A restore outlasted its timeout

A model-run test of the core saw `restoreOneSided` take 3.98 s under faults, with a timeout of 3 s.

## Cause

A restore makes several calls in a row, and each had the whole timeout.

## Fix

They share a `SharedTimeout`. The pages that `restore` reads to find the other sides still have one each, as `History` says, or a key with a long history could never be restored.

## Cost

None.

## Test

`HistoryTest.theStepsOfARestoreShareOneTimeout`.
