# Gateways beside PostgreSQL alone, from 0.5.0 to 0.8.0

Gateways help when many members share a database. With a few busy members, PostgreSQL alone is as fast or faster, since each of them batches its own calls.
Unless a figure says otherwise, it is from 0.5.0, which recorded no calls, PostgreSQL 18 had a synchronous standby and a checkpoint every minute, and each side ran three times, in turn. Times are p50 / p99, in milliseconds.

**What recording each call and asking the standby cost.** These are three alternating runs on 32 cores of a busy host, which disturbed the third pair least. No call failed.

    ./leasehold lab run tidewater --store postgres --members 16 --keys 200000 --rate 100000 --warm-up 25 --seconds 20

| | Write | Coordinators' cores | Gateways' cores |
|---|---|---|---|
| 0.7.2, which does neither | 8.6 / 76, 7.8 / 21, 7.4 / 20 | 0.9 to 1.1 | 0.7 to 0.8 |
| Both side by side, which was not kept | 27 / 102, 18 / 46, 9.5 / 24 | 1.3 to 1.5 | 0.8 to 0.9 |
| 0.8.0, in three later runs of 10 s on a quiet host | 9.2 / 22, 9.2 / 23, 9.9 / 24 | 1.4 to 1.6 | 0.8 to 0.9 |

**A large fleet on one machine.** This is [the fleet shape](../../docs/performance.md#the-fleet-shape) on 32 cores, for 60 s once warm, with `--store postgres` and with `--backend postgres-standby`. No call failed then.

| | The database's cores | All cores | Read | Write |
|---|---|---|---|---|
| Through gateways | 3.1 to 3.2 | 18.8 to 20.0 | 0.18 / 2.3 to 2.8 | 4.8 to 5.2 / 11 to 13 |
| PostgreSQL alone | 13.3 to 13.7 | 24.2 to 25.0 | 0.74 to 0.90 / 3.5 to 4.7 | 3.2 to 3.7 / 7.5 to 9.9 |

Started cold at that rate, the fleet lost 520,000 to 970,000 calls through gateways, and at most 2,500 on PostgreSQL alone.

**The same fleet on 8 machines,** whose speeds differed by up to two times. The primary had a machine of 8 cores, and a round trip between machines took 2 to 4 ms.

| | Calls that failed | The database's cores | All cores | Read | Write |
|---|---|---|---|---|---|
| Through gateways | None | 3.2 to 3.3 | 26 to 28 | 0.2 / 14 to 16 | 16 / 40 to 67 |
| PostgreSQL alone | 10% | 5.8 to 6.1 | 15 | 14 to 17 / 32 to 42 | Most failed |

Alone, the database's machine was nearly full, and writers queued for the locks on the guild banks' rows.

**A few members.** These are the calls a second that held a p99 of 25 ms for 30 s, by `./leasehold lab sweep --members 4 --keys 500000 --limits loose`. Everything ran on one machine of 8 cores.
Each pair of figures is from another machine, with gateways (`--store postgres`) before the slash and PostgreSQL alone (`--backend postgres-standby`) after it.

| In thousands | First pair | Second | Third |
|---|---|---|---|
| `tidewater` | 76 / 156 | 27 / 106 | 76 / 148 |
| `trades` | 35 / 35 | 35 / 99 | 98 / 113 |
| `logins` | 120 / 171 | 74 / 171 | 93 / 158 |

**Sixteen busy members.** These are single steps of 26 s of `tidewater` on 2 million keys, on 32 cores of a busy host, with a checkpoint every 30 s. Neither side held a write p99 of 25 ms.

| | Calls a second | Calls that failed | The database's cores | Write |
|---|---|---|---|---|
| Through gateways | 280,000 | None | 6.2 | 21 / 77 |
| | 600,000 | 0.3%, just after a checkpoint began | 7.0 | 38 / failed |
| PostgreSQL alone | 140,000 | None | 11.0 | 6 / 229 |
| | 250,000 | 1.3% | 15.5 | 766 / failed |

**What a gateway costs the database.** On a busy machine, the primary and its standby took about 2.2 cores for 14,000 commits, 7,000 reads and 3,000 claims a second,
and 4.5 cores for 45,000, 12,000 and 6,000. Each is one run of 0.7.

**Cold keys need bandwidth.** A key's value crosses the link from the database twice while the key warms up. If that link is full, writes fail too, until the keys are warm: behind 50 Mbit/s,
a cold start at 24,000 calls a second lost 97% of its writes for 30 s. So [let players in gradually](../../docs/deploying.md#starting-a-whole-fleet).

**Failover.** With `trades` at 10,000 a second, each gateway was killed, paused and cut off in turn, in one run of 0.7. No call failed, and the longest took 254 ms.
