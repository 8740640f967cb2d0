# With several shards, an overload of small writes waited in line

A model-run comparison of the guides of 0.7.0 and 0.7.1 found it. When memory for small values was short for over a second, 0.7.0 refused new calls at once. With several shards, 0.7.1 kept
them all in line. In `AdmissionTest`'s model, answered calls then took 2.5 s instead of under 250 ms.

## Cause

[Each shard got its own line](small-writes-to-dead-shard.md) for those bytes. That line worked out how many more calls may come, but `Gate` asked only the common one, which was empty.

## The fix that was undone

`Gate` names the call's first key, and gets the lesser room of the common line and of that key's shard. So a dead shard's calls are refused and the others' are not. While a shard's line limits the gate,
all of that shard's small calls pass through it. It learns from them how many can be under way, and would otherwise stay narrow after the overload.

| Option | Why not |
|---|---|
| Narrow the common gate when any shard's line stands | A dead shard would stop the healthy ones again |
| Refuse in the engine, as a call enters the shard's line | Each refusal costs the engine a turn, and a caller that retries at once would add load |

These were weighed and not built.

## Why it was undone

A model-run test of the fix found two regressions. With two shards, a `getAll` of 48 MB gave up as "overloaded" after a pause of 1.6 s, or on a slow link, with most of its 60 s left: 7 of 12 calls, against none before.
Its own rounds make the line that refuses it. And transactions from a healthy shard to a dead one are charged to their first key, so over a quarter of the healthy shard's plain writes were refused.
Both are worse than calls that wait for their timeout.

The same test showed that with one shard such a `getAll` has always given up. `GetAllGivesUpAfterShardPause` shows that.

## The second fix

[Each shard now has its own lines](../overload/closed-loop.md), and the gate asks that of the call's first key. Both regressions have their own cure. The gate does not refuse a `getAll`'s reads for lack of room.
A transaction waits for any of its shards that is down before it is charged to one.

`DeadShardTest` has the three cases. `GetAllGivesUpAfterShardPause` and `MixedTradesStopHealthyShard` each passed three times and were deleted.
