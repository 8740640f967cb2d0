# A slow transfer's second copy went to its other key

`SlowStoreTest.callsOnManyKeys` found it, with a store that takes 1.8 s, once other fixes had changed the order of the simulation's events. One update ended as unknown.

## Cause

A call is sent again after a second, and a transaction chose its lead anew each time. The copy at the other key borrowed the first, and needed a commit of its own after the first copy's, only to be told its receipt.
Each such transfer kept both keys for two commits, so later calls on them fell further behind.

## Fix

A transaction that is sent again for being slow keeps its lead. It still follows that key, and still turns round if it is refused a loan.

## Test

That one, unchanged. It depends on its seed to make the choice differ.
