# A get was older than a write that `forEach` had shown

A model-run test of the core found it, with `ForEachShowsWriteBeforeGet`, in over 100 of 150 tries beside a slow command.

## Cause

An owner may show a key's old value for 50 ms after it has sent a commit. Scans, history and consumers waited that out, but `FeedScan` did not. The commands `changes` and `events` use it too.

## Fix

`FeedScan` holds each page back for that long. It reads one page of each range ahead, so that their waits overlap.

## Cost

About 50 ms for each `forEach` that shows anything, and for each further page if only one part has any.

## Test

`FeedScanTest.noEntryIsShownWhileItsOwnerMayShowTheValueBefore`.
