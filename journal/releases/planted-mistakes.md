# Mistakes that were planted to try the tests

Seeds had missed [a missing wait for the shards' fences](requirements-37-39.md), [a mistake in feeds](../features/feed.md), and a real bug: a forward to an older owner lost the writes that it had to follow.
So 13 mistakes were put in, one at a time, and run under the seeds that CI runs. Seed numbers hold for one build only.

| Mistake | First seed that fails | |
|---|---|---|
| **Feeds**, of 200 seeds | | |
| Changes are attached to a commit whose first writes ran before the setting was known | 13 | The one that 80 seeds once missed |
| A cursor passes one item too many | 12 | |
| Finished entries are told apart by key alone | 1 | |
| A stale page is taken for the answer | 70 | |
| A full page of the shard's claims to reach the end | 190 | `ShardFeedTest` fails too |
| A handler gets a change while its owner may show the old value | **None** | `WorkerTest` failed only in a case on something else, and now has one for it |
| **Timers**, of 400 | | |
| The store ignores a timer's token | 2 | |
| Timers are read 300 ms early | 2 | |
| A run that fails removes its timer | 1 | |
| A timer runs again before its commit | 169 | `TimerScenarioTest` passed. `TimerChangesTest` is new, and fails |
| **Order and fences** | | |
| An owner ignores `alsoAfter` | 7 | |
| A forward to an older owner drops it | 28, with `--rolling` | No seed could reach it before |
| A coordinator waits for no shard's fence | 19 | None of 2,000 did before |

## What was added

**`--rolling`.** An old member or shard always spoke as 0.7.2, and its seeds kept no history, feed or timer. So no seed ran the code for 0.9.0 and 0.10.0, from which clusters now upgrade.
With this option each draws a level from 0.9 on. CI runs 380 such seeds, in 53 s. Another 2,300 passed, most with `--expiry`. Drawing those levels in all seeds would have cost no time, but would have thinned the seeds of today's level.
At first most seeds failed to start. That was the simulation's fault: a group's level was either the oldest or the newest.

**A late fence.** A coordinator also waits for the old leases to end, and no fault held a fence back for that long while the shard answered all else. One rebuild in five now does.
The harm needs more still, so the check is on the step: a founding shard takes a claim only once it has confirmed the serving generation. 2,000 fresh seeds that may rebuild passed.

## What the simulation still lacks

- **Storage that lags.** RocksDB drops expired ranges late, scans without recent writes, and reads on other threads. `MemoryStorage` does all at once. In one trial it dropped ranges only at every 16th call, and 300 seeds with `--expiry` and 120 with `--feed --timers` passed. That was not kept, and the other two were not tried.
- **JSON tables.** Random seeds use bytes, numbers and text. Only `DeploySeedsTest` draws builds, of one class, with no feed or timer. Its old builds never read a value in part, since that guard is global to the JVM.
- **Old code.** An older level changes only what is sent and logged. Coordinators are always of this release.
- **Feeds and timers behind gateways**, and the public API's handlers, which have threads.
- **PostgreSQL, SOFAJRaft, and torn writes.**
