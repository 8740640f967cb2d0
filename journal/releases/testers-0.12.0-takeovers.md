# Testing the takeovers of 0.12.0

A model that had not written the change read it, and tested it on four cores of a very busy machine. It found no loss, no stale read and no write that applied twice.
It found [two bugs in how a row's owner is followed](../bugs/row-owner-is-a-hint.md), which are fixed.

| What was run | Result |
|---|---|
| 189 simulated scenes on 150 keys, also on 0.11.1: 21 faults, three kinds of write, and three amounts of what the caller knows | The second bug, and the slower cases below |
| Simulated releases and recalls, each followed by another member's call | The first bug |
| 150 new seeds with 12 to 47 keys, which one member often takes all of, and with crashes, pauses or cuts favoured | Passed |
| Real processes with 1,500 keys, 150 watches, and the same request ids sent through two members at once. The owner was killed on 0.11.1 before the upgrade, paused, paused through a rebuild, and paused after `trust-disk` on old disks and after a restore | Every count and every watch was right |
| The lab on the bundled store: `trades` with history under eight faults, with `reshard` among them; `catalogue` under `mixed`, upgraded from 0.11.1 | No violation in 1,028,752 operations |
| The lab on PostgreSQL, before the fix: `trades` through gateways, upgraded from 0.11.1; `catalogue` with direct members | No violation in 351,852 operations |
| The audit for 90 s, before the fix | It failed with 23 late calls, at a load average of 95 on 32 cores, and broke no other rule. It was not repeated |

These simulated cases are slower than on 0.11.1, and were left as they are:

| Case | 0.11.1 | Now |
|---|---|---|
| The owner renews, but is cut off from a caller that has no hint | 2.3 s | 2.5 s |
| A caller with no hint is cut off from the store, and the owner is healthy | 14 ms | 115 ms |
| The owner has died, the store is 600 ms late, and the caller has no hint | 3.5 s | 4.2 s |
| The owner has died, and the caller of a transfer, with no hint, is cut off from the store | 2.8 s | 3.3 s |

The lab cannot combine `--history` with `--upgrade-from`, since it opens the history with this build while the old servers run.

Not tried: a restore or a failover of PostgreSQL, a store of one's own, zones, more than five members, and the wider seeds with expiry, feeds or timers.
