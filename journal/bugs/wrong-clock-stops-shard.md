# One replica's clock stopped a shard's writes for a year

**Found by** a model-run test of repairs, as `WrongClockTwiceStopsShardForGood`. One of three replicas was a year ahead, won the first election, and later led again for a moment. Every write then ended as too old. That outlasted the clock's correction, a restart, and a backup and restore.

**Cause.** The shard's time came from its first leader's clock, and was the only limit on later leaders' clocks. The horizon follows that time, and never went back. By the code, a leader that merely stayed ahead did the same within one retention, since the time may gain twice the real rate.
Each earlier fix had [added a guess](first-leaders-slow-clock.md) about when one clock can be trusted.

**Fix, in two parts.** Both are in `ShardTime`.

1. The leader goes by the median of its replicas' clocks, with the coordinator's `GroupClock`. If only two clocks are heard and they differ, the earlier counts, and a new shard's time does not begin. The doubled rate stays, for a group of one and for clocks that go wrong together.
2. The log step `SetBack` brings a horizon that lies in the future back to 2 s after the present. Every request up to then stays too old, so a retry does not run twice. A restored shard mends itself in the same way, so `restore` is unchanged.

| When to set it back | Verdict |
|---|---|
| Whenever it is ahead of the group's clock | Wrong. Clocks that are all behind look the same, and `ShardTest` requires that they change nothing |
| By a command | The shard must serve by itself |
| **When a refused request's date agrees with the group's clock** | Chosen. That is a second opinion, and shows that the shard is of no use as it is. The look-up that `status` makes counts |

Should the callers' clocks be behind too, the shard remembers its former horizon. Members are told that one again as soon as the clocks return.

**What cannot be told.** A request that was dated in the future may have run before the setting back, and lost its receipt to the wrong horizon. Its retry is refused while its date is still over 2 s ahead, by the newest date in its key's row. Once that date has come, or if the row was purged, it cannot be told from a new request.
To refuse all of that key's requests until the former horizon would stop the key for the year. This needs a shard that 0.9.1 has stopped, or most of a shard's clocks to be ahead for a whole retention.

**Cost.** Two small messages a second for each follower. A stopped shard takes writes 3 s after its first refusal, once all of its servers are upgraded; until then a leader goes by its own clock. The serials of its feeds stay ahead, and keys with no value that were claimed meanwhile are not purged until the wrong date.

**Tests.** `ShardTimeTest` has a leader whose clock stays ahead, and the way back, also after a restore. `ClockStopOutlastsUpgrade` stops a real shard of 0.9.1, and upgrades it.
