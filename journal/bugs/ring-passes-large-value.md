# A watch of a large value showed a replaced state for up to 2 s

A model-run test of the core found it, with `WatchOfLargeValueLagsSeconds`. With a value of 2 MB and no fault, 8 of 40 states came over a second late.

## Cause

An answer of over 64 KiB travels in pieces, and small messages pass it. The ring for a read's alarm came before that read's answer, and was dropped as unknown. The answer then set up an alarm that had already rung, and only the next check found that out.

## Fix

`Router` marks a read whose alarm rings while it is out. The watch shows that answer, and reads again at once.

Keeping the answer from being overtaken was weighed and not built: small calls would wait behind large values, and owners of older releases would keep the fault.

## Cost

One look-up in a map for each ring.

## What is left

By the code, `WantedBack` can pass a large loan in the same way, which delays its return by 300 ms at most. That was not run.

## Test

`EarlyAlarmTest`, which failed before.
