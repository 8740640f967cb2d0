# Small writes to a dead shard held up their member's other writes

It was read from the code, as what was left of [the dead shard's room](dead-shard-takes-all-room.md), and reproduced in the simulation. With 4 MiB of 10 kB saves waiting for a dead shard, a save to a healthy one waited for them to time out.

## Cause

A caller's small writes had one budget of bytes and one line, whatever their shard. So had its small reads.

## Fix

Each shard has a share of those bytes. A call whose shard has none left steps out into that shard's own line. The window on calls stays common, since a dead shard must not look like a queue. With one shard nothing changes.

## Cost

Small calls under way can hold twice the bytes. Calls in a shard's own line are refused only when their time is nearly up, as large ones are. A [fix for that](overload-waits-with-several-shards.md) was undone.

## What is left

`maxInFlight` counts all of a process's calls, so enough of them for a dead shard make it refuse others. Large transactions that wait for a dead shard's key still hold up other large ones.

## Test

`DeadShardTest.smallWritesThatWaitForItHoldUpNoOthers`, which failed before.

`KnownOverloadIssuesTest.aDeadShardsCallsFillMaxInFlight` shows what is left of `maxInFlight`, and is expected to fail.
