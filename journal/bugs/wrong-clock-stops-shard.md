# One replica's clock stopped a shard's writes for a year

**Found by** a model-run test of repairs, as `WrongClockTwiceStopsShardForGood`. One of three replicas was a year ahead, won the first election, and later led again for a moment. Every write then ended as too old. That outlasted the clock's correction, a restart, and a backup and restore.

**Cause.** The shard's time came from its first leader's clock, and was the only limit on later leaders' clocks. The horizon follows that time, and never went back. By the code, a leader that merely stayed ahead did the same within one retention, since the time may gain twice the real rate.
Each earlier fix had [added a guess](first-leaders-slow-clock.md) about when one clock can be trusted.

**Fix.** In `ShardTime` the leader goes by the median of its replicas' clocks, with the coordinator's `GroupClock`. If only two clocks are heard and they differ, the earlier counts, and a new shard's time does not begin. The doubled rate stays, for a group of one and for clocks that go wrong together.
The log step `SetBack` lowers a time that is ahead while the horizon has not followed it. No leader of 0.10.0 lowers the horizon.

**In 0.10.0 a shard that was stopped already stayed so,** as did one restored from its backup. Two ways back were built, and taken out:

| Try | What went wrong |
|---|---|
| Set the horizon back to the present once a refused request's date agrees with the group's clock | A model-run test retried a deposit that was dated ahead, and got 200 gold for 100 (`RetryAfterSetBackRunsTwice`). With all clocks a year behind, one `status` made the shard keep its receipts for a year (`BriefEarlyClockKeepsReceipts`) |
| [First read every row](../attempts/horizon-set-back.patch) for the latest date of any request, and go no further back | All three programs passed. But by the code, neither 0.9.1 nor a backup records the date of a request to a purged key, and a commit can land between the search and the step. Either could still run twice |

[The third try](stopped-shard-stays-stopped.md) is in 0.11.0.

**Cost.** Two small messages a second for each follower. Until all of a shard's servers are upgraded, its leader goes by its own clock.

**Tests.** `ShardTimeTest` has a leader whose clock stays ahead, and the retry of a request whose receipt a wrong horizon dropped.
