# Testing 0.12.0's batches, fresh ids and priorities

A model-run test, by a reader who had not written the code. It found no loss, no write that applied twice and no wrong answer.

## What was tried

Three member processes, each with three threads, sent bursts of commands, transfers, lambdas and reads to a few hot keys. Priorities, timeouts and kinds of id were mixed within each thread.
Some calls refused, threw, were slow, had large results, emitted events or set timers. Some were sent twice or retried, and some names came from several members with different times.

Every answer was then compared with the keys' history, the feed and the timers: at most once, all keys or none, each call's own result or refusal, no stale or uncommitted read, and each thread's order.

| Run, on four busy cores | Faults | Applied | Violations |
|---|---|---|---|
| Two shards, 12 keys, reused names | Members killed, closed and paused; a shard killed | 197,109 | None |
| The same, with a flood and no reused names | Members killed, closed and paused; a shard paused | 103,861 | None |
| Reused names | None | 178,331 | None |
| A shard of three replicas and one of one, 60 keys, many reused names | Rolling kills of the three, pauses, `add-shard` | 227,085 | None |
| PostgreSQL | Members killed and paused; the gateway paused | 63,053 | None |

The simulation passed the 250 seeds from 77,100,000, both plain and with `--timers --feed`.

## What was found

- **A regression:** [a reused name stopped transfers while the coordinator was down](../bugs/used-name-in-coordinators-outage.md). It is fixed, except in the outage's first 1.2 s.
- **Priorities at a shard hold only for a small favoured load.** `PriorityTest` had been given half of its first load, which was not too much for the shards. That load is back, as a case that is expected to fail.

| Favoured reads a second, for 5 s | Failed with no flood | `HIGH` beside `NORMAL` | `NORMAL` beside `LOW` |
|---|---|---|---|
| 250 | Not run | 0 | 0 |
| 330 | Not run | 30 of 1,651 | 0 |
| 500 | 0 | 634 of 2,527 | 142 of 2,488 |
| 830 | 0 | Not run | Not run |

## What was not tried

Real processes met no lost packets and no partition, since the machine's kernel lacks `netem`; only the simulation had those. Nor did they have TLS, mixed builds, expiry, `erase`, `putAll` or `failFast`.
P8 was checked only for one small record. Real runs did not count how many calls ran in a series.
