# A dead shard failed large transactions that touched only a healthy one

A model-run test of the core found it, with `DeadShardStopsLargeTransactions`. Beside 100 trades a second between values of 500 kB on a dead shard, 4 of 7 trades on the healthy shard failed, and the others were slow.

## Cause

The room for the keys of large transactions, in `Jobs`, was not split by shard. A transaction takes it before it loads its keys, and keeps it until it expires.

## Fix

That room is a `Quota` too, with a line for each shard. A transaction that has room may wait for its thread's earlier one, which may now stand in another line. No cycle forms, since each line is in order of arrival, and a shard that holds nothing always has room.

## Cost

With several shards, these keys may take up to twice as much memory, as under every `Quota`.

## What is left

A transaction counts for the shard of the key at whose owner it runs. By the code, those that run at a healthy shard's key and wait for a dead shard's still take the healthy one's share. That was not run.

## Test

`DeadShardTest.largeTransactionsThatWaitForItHoldUpNoOthers`, which failed before.

A model-run test of the fix ran that case, as `MixedTradesStopHealthyShard`, which is open: with random trades, those on the healthy shard took 950 ms instead of 4. Charging a transaction to a shard of its keys that is known to be late was not tried.
