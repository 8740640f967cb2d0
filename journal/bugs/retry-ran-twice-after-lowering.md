# A retry ran twice after a lowered horizon

**Found by** a model-run test of [the horizon's repair](stopped-shard-stays-stopped.md), before its release.

1. After a repair and a change of leader, a retry within the retention ran again and destroyed a confirmed write.
2. After a repair and an `erase`, the keys that moved to an added shard took no write for a year. Nor did a restored backup.

**Cause.** A shard could have two horizons: a low one for keys that had a row at the repair, and the bound of purged requests for all others. A row's date told which it was.
But a replica that loads an earlier release's snapshot assumes a later bound than one that saw the purge. A key that came back under the one passed for an old key under the other.
A move or a backup carried only the higher horizon, and its target had to repair itself again. An erased row, which is dated past the false horizon, then kept it from that.

| Option | Verdict |
|---|---|
| The step carries the leader's bound, and the erasure's date is capped | It mends both cases. But a date still stands in for a fact: by reading, an owner that claimed an empty key before the repair can write it under the bound. Moves and backups would need both horizons too |
| Mark each row that was there | A write of every row, and a new form of row |
| Never lower a horizon | Gives up the part that can be proved |
| **One horizon, no lower than any row or purged key** | Chosen. Every request that has run is dated at or before it. The leader's bound is a true one, and the step carries the result, so replicas agree |

**Cost.** A stopped shard at which an earlier release had purged a written key stays stopped, as in 0.10.0. It had served its existing keys, but no new ones, so it needed an `export` anyway.
The second case cannot arise, since its shard is never repaired. That is the open case of `HorizonRepairTest`.

**Test.** `HorizonRepairTest.aKeyThatHasComeBackLetsNoRetryRunAtALeaderWithAnotherBound` failed without the fix.
