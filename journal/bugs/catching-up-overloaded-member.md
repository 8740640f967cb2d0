# Consumers that caught up stopped, or failed their member's writes

A model-run test of limits found it, with `NarrowLinkStopsConsumer`, `ManyConsumersStopTheirMember` and `CatchingUpFailsSmallWrites`.
Five consumers on 100 Mbit/s, or 40 in one member, got no item at all. Four in one member failed 2% of its small writes.

## Cause

Each subscription asked for 16 pages at once, asked anew after 5 s, and threw the late answer away. Once the queue was 5 s long, every answer was stale.
Over 32 MiB then waited for the member at the server, which dropped its other answers too.

## Fix

A member's subscriptions take turns in `PageReads`. A read waits for its turn with no deadline, and then two minutes for its answer. [The design](../features/feed-bounds.md) has the options and what is left.

## Cost

A consumer that is behind has up to 4 pages on their way from a shard, not 16, so it catches up more slowly over a long round trip. A member has up to 16 polls out at a shard.

## Test

`PageReadsTest`, and `WorkerTest.aPageThatComesLateIsUsed`.
