# Checks on the way to 0.9.0

## A candidate that was not released (94297b92)

| Check | Result |
|---|---|
| A record of clients' requests under faults: both stores, and upgrades from 0.7.2 and 0.8.0 (seeds 91701 to 91704) | No loss or wrong answer in 4.4 million calls. Eight were unavailable: two on 0.7.2, one by an outdated rule of the checker, three for 1 to 2 s, and two under `ALWAYS_MOVE` |
| 6,000 fresh seeds | Three failed: 9201100 and 9201162 with `--history`, and 9301634 with `--expiry` |
| CI | It passed twice, and then failed on one of 3,506 tests, `OwnDatabaseTest`. That kept the candidate back |

Seed 9301634 was the simulation's fault. It stopped a removed shard by crashing its servers, and a restart that an earlier fault had planned brought one back. The seed passes once they stay down.
