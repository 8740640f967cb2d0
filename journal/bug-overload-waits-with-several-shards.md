# With several shards, an overload of small writes waited in line

A model-run comparison of the guides of 0.7.0 and 0.7.1 found it. When memory for small values was short for over a second, 0.7.0 refused new calls at once. With several shards, 0.7.1 kept
them all in line. In `AdmissionTest`'s model, answered calls then took 2.5 s instead of under 250 ms.

## Cause

[Each shard got its own line](bug-small-writes-to-dead-shard.md) for those bytes. That line worked out how many more calls may come, but `Gate` asked only the common one, which was empty.

## Fix

`Gate` names the call's first key, and gets the lesser room of the common line and of that key's shard. So a dead shard's calls are refused and the others' are not. While a shard's line limits the gate,
all of that shard's small calls pass through it. It learns from them how many can be under way, and would otherwise stay narrow after the overload.

| Option | Why not |
|---|---|
| Narrow the common gate when any shard's line stands | A dead shard would stop the healthy ones again |
| Refuse in the engine, as a call enters the shard's line | Each refusal costs the engine a turn, and a caller that retries at once would add load |

These were weighed and not built.

## Cost

Once a shard's share has been short, each of the member's calls of that kind hashes its key twice more. That was not measured. While a shard's line stands, its large calls are refused too, as with one shard.

## Tests

`AdmissionTest.soAreTheyIfThoseAreOneShardsOfSeveralAndLaterBurstsPass` and `DeadShardTest.smallWritesThatItsMemoryCannotTakeAreRefusedAtOnceUntilItIsBack`. Both failed before.
