# The baseline

Later versions are measured against commit **6efbdbb**, the first whole Leasehold to be measured on a quiet machine.
That is a 32-core AMD EPYC virtual machine with 125 GiB, one virtual disk (ext4) and OpenJDK 17.0.15. Members, servers
and load share its cores. Every figure is a single run of `tidewater` with 16 members and 2 million keys; Leasehold has
2 shards and 2 directory partitions, of 3 replicas each. Times are in milliseconds.

    ./leasehold lab run tidewater --members 16 --keys 2000000 --rate 300000 --seconds 60

This achieved its rate with no error, and with no violation in 25,882,729 operations. Loading took 22 s.

| | p50 | p99 | p99.9 | Worst 5 s p99 |
|---|---|---|---|---|
| Reads, 80% local | 0.17 | 1.45 | 3.9 | 2.0 |
| Writes | 3.1 | 7.7 | 12.9 | 9.9 |

It used 15.2 cores: 10.0 in the members and their load, 4.6 in the store and 0.6 in the coordinator.

## Sweeps

    ./leasehold lab sweep tidewater --members 16 --keys 2000000 --rate 500000 --warm-up 60 --seconds 15 --step-seconds 4

The peers had `--backend`, `--warm-up 45` and `--seconds 10`. These confirmations are shorter than the 30 s that a
sustained rate needs, so they are upper estimates.

| Backend | Limits | Rate | Held for | Read / write p99 | Cores |
|---|---|---|---|---|---|
| Leasehold | tight | 569,000 | 15 s | 1.6 / 9.3 | 19.0 |
| Leasehold | loose | 1,410,000 | one 4 s step, not confirmed | 6.2 / 22.9 | 25.1 |
| PostgreSQL alone | tight | 161,000 | 10 s | 1.7 / 4.2 | 18.2 |
| PostgreSQL alone | loose | 238,000 | 10 s | 2.7 / 22 | 21.1 |
| Valkey | loose | 342,000 | 10 s | 10.7 / 23 | 8.8 |

## What the sweeps showed

- **Overload killed a store replica.** A step at 2,000,000/s passed with no error (24 / 93 ms), but the next ones, at
  1,680,000 and 1,540,000, collapsed, and a replica ran out of its 1 GiB of direct buffers. The sweep ended there,
  unchecked. `roaming` at 700,000/s did the same on 90dfb93. Commit fa7f04d bounds the send buffers.
- Short steps are noisy: 595,000/s gave 2.6 / 17.7 ms just after 707,000/s gave 2.0 / 10.2.
- The first step after the warm-up was the worst for every backend, even after 60 s: 10.7 / 45 ms at 500,000/s, and
  2.0 / 9.9 at once afterwards. The cause was [deoptimization](peers.md#a-sweeps-first-step), as far as the logs show.

## As shipped: 0.3.0, the peer and the floor

Everything above, and [the figures of 0.3.0](../releases/figures-0.3.0.md), used what is now `--tuned`. These are the same lab's defaults (b0612aa, with `--build` for 0.3.0),
on a quiet 32-core machine, one run each. The commands are in [performance](../../docs/performance.md).

| Fleet shape | Errors from cold | Last error | Loose limits from | Then: cores | Read p50 / p99 | Write p50 / p99 |
|---|---|---|---|---|---|---|
| Floor | 0 | | 11 s | 7.7 | 0.12 / 0.46 | 1.6 / 3.3 |
| PostgreSQL | 6,867 | 5 s | 28 s | 24.6 | 0.81 / 4.9 | 2.0 / 6.8 |
| 0.3.0, still compiling after 170 s | 11.7 million | 156 s | never | 25.6 | 0.18 / 69 | 8.0 / 252 |
| 8f4b7f5, the new engine before any tuning | 14.3 million in 150 s | never stopped | never | 31.3 | failed | failed |
| 8716e8d, two hours later | 764,125 | 40 s | 64 s | 16.3 | 0.16 / 1.2 | 2.2 / 4.7 |

The last row is not the product's gain alone. Between them the lab began to start servers [in sessions of their own](../overload/cold-fleet.md), as PostgreSQL does for itself,
and to [limit the inlining](compilation.md) of its own load, for every backend. 0.3.0 was not run again after those.

With 16 members, in steps of 20 s, 0.3.0 gave p99s of 6.2 / 9.4 at 100,000 a second, 7.1 / 11 at 300,000 and 8.0 / 19 at 700,000. PostgreSQL gave 1.3 / 2.9 at 150,000,
2.02 / 4.5 at 250,000 and 2.6 / 152 at 350,000. I had expected cold keys to matter only in the warm-up. But first touches go on for minutes, and at 5 to 9 ms
each they kept 0.3.0 from the tight limits at every rate tried.

## 0.4.0 against its targets

The manual's figures are of 8716e8d, and those of `logins`, `roaming`, `trades`, `unsticky` and `catalogue` of 3e2b75c less a few commits. Ratios are to PostgreSQL alone.

| | Target | Measured |
|---|---|---|
| Fleet shape: cores; median write | 0.55; 1.2 | **0.64**; 1.02 |
| From cold: failures in 15 s; loose limits from | 1%; 45 s | **49%; 64 s** |
| `tidewater`: tight; loose | 3; 5 | **Not shown; missed.** No rate between 200,000 and 900,000 was tried, and 0.3.0's 700,000 is in that gap |
| First read; first write against a warm one | 1.5; 2 | 0.95; **2.6** |
| `logins`, `roaming`, `trades`, `unsticky`, `catalogue` | 3 each | **Not shown, 2, at most 1.3,** over 3, 3 |
| Read p99 at the peer's rates | 1 | **0.95 to 4.2** |
| `hotbank`; `twobanks` | 100,000; 20,000 | **50,000**; 100,000 |
| 400 members: p99s; writable after; longest read in the fault | 10 / 25 ms; 3.3 s; 250 ms | **12 / 35**; 3.1 s; **693** |

The fleet's members use 13.3 cores against the floor's 6.6, so that is where the CPU is missed. The cold start is the compilers' time. The other misses were not profiled.
An earlier run of 400 members, on 6 shards and with a shorter warm-up, had p99s of 70 / 245 ms and 201 errors.

**Shards.** In the fleet shape one shard and one partition saved 1.1 cores and halved the cold start's errors, and cost a write 0.35 ms. The lab keeps two on 32 cores,
since the shards' threads took 3.0 cores at 1,400,000 a second. Four were not tried.

## 0.5.0 before its last changes

Three alternating sweeps of `tidewater` with 16 members on 26ca00f, in steps of 30 s. Times are in ms.

| | Calls a second | Read p99 | Read p99.9 | Write p99 |
|---|---|---|---|---|
| Leasehold | 250,000 | 1.70, 1.65, 1.72 | 5.0, 5.6, 5.0 | 5.5, 5.7, 5.5 |
| | 500,000 | 1.64, 1.48, 1.71 | 4.4, 4.2, 5.5 | 5.8, 5.3, 8.0 |
| | 750,000 | 1.99, 2.10, 2.10 | 4.9, 5.2, 5.9 | 6.5, 6.9, 7.1 |
| | 1,500,000 | 3.97, 4.35, 5.12 | 9.3, 11.5, 18.9 | 13.7, 13.9, 18.6 |
| | 2,000,000 | 7.3, 7.0, 8.3 | 19, 18, 24 | 25.2, 26.1, 44.5 |
| PostgreSQL | 250,000 | 1.98, 2.53, 2.17 | 4.7, 6.1, 5.2 | 4.8, 5.8, 5.6 |
| | 325,000 | 2.21, 2.90, 2.46 | | 25.9, 153, 96.8 |

A key's first write took 2.6 to 2.8 ms at the median, which is 1.15 times that of all writes. The manual's `logins` and `unsticky` are single sweeps from a few commits earlier, and its fleet shape is of afb8584.
One such sweep of `trades` gave read and write p99s of 5.3 and 21 at 225,000 a second, 6.0 and 26 at 450,000, and 5.3 and 30 at 700,000. `hotbank` answered under 50,000 of 75,000.

## 0.5.0 against its targets

The manual's figures for 16 members are of 6fc9cb0, which is one line short of the release. Its host was slower than the one above: PostgreSQL missed the tight limits at 200,000 in every run, and no lower rate was tried.
So the ratios take the 250,000 that it has held at best.

| | Target | Measured |
|---|---|---|
| `tidewater`, tight limits | 3 | **2,** in two runs of three. Read p99 was 1.86, 1.63 and 2.02 at 500,000, and 2.25, 2.24 and 2.80 at 750,000 |
| Its read p99.9 at 750,000 | 5 ms | **5.6, 5.6, 7.6** |
| Loose limits | 8 | **6** |
| `trades`, loose limits | 4 | **Not shown.** Write p99 was 15.6, 19.2 and 26.6 at 450,000, and 32.3, 24.2 and 16.0 at 700,000. PostgreSQL held 200,000 twice, the highest tried, and collapsed once |
| Its read and write p99 at 175,000 | 1; 2 | 0.9 to 1.1; 1.4 to 1.8, in the two runs that PostgreSQL survived |
| `logins`, `roaming`, `unsticky` | 4 | **Not shown.** The peer's limit was not found for the first, and the others lack a run of one side or both |
| First write | 1.3 | About 1.15, against all writes |
| Fleet shape: cores; median write | 0.5; 1.2 | **0.69**; 1.18 to 1.22 |
| From cold: calls lost | None, as the peer | **250,000 to 370,000** |
| `hotbank` | 150,000 | **50,000** |

[What keeps reads over 2 ms](read-tail.md), [the fleet's CPU](short-path.md#the-fleet-shape-on-32-cores), [the cold start](../overload/cold-fleet.md) and [the hot bank](hot-keys.md) have the profiles and the designs tried.

## 0.6.0

Three sweeps of `tidewater` with 16 members on ce20556, at 500,000, 750,000 and 2,000,000 a second. They did not alternate with the peer. A machine was used only if its host withheld under 1% of the CPU in a probe of 4 s,
which turned one down. The first run lost two cores to its host all the same.

| | Read p99 | Read p99.9 | Write p99 |
|---|---|---|---|
| 500,000 | 3.90, 1.53, 1.40 | 9.2, 4.6, 4.0 | 14.4, 5.9, 5.4 |
| 750,000 | 3.41, 1.05, 1.09 | 8.5, 4.0, 3.9 | 14.7, 5.6, 5.6 |
| 2,000,000 | 19.2, 3.92, 4.58 | 63, 16, 23 | 78.8, 17.3, 21.9 |

Against the 250,000 that PostgreSQL has held at best, that is 3 at the tight limits and 8 at the loose, in two runs of three. No higher rate was tried there.
Three things changed since 0.5.0: [polling](read-tail.md#staying-awake), [cheaper commits](../store/commit-cost.md), and the lab's [groups of processes](../overload/cold-fleet.md#what-was-tried). The first two were measured alone, and the third was not,
so some of the gain may be the lab's and may hold for the peer too.

One pair then ran back to back on the development machine, with the new lab. Neither side held the tight limits there. Leasehold's read and write p99 were 5.7 and 18.8 at 500,000, 3.6 and 14.3 at 750,000, 2.3 and 9.2 at 1,000,000,
and 3.3 and 14.5 at 1,250,000. PostgreSQL's were 2.8 and 11.6 at 200,000, 3.1 and 78 at 250,000, and 3.5 and 241 at 300,000; its record was not checked. So the new groups did not visibly help the peer.

## 0.9.0 against 0.7.2

c6fe5092 and 01d7f8f4 ran in turn, three times, with the commands below. Each used its own lab, except that 0.7.2 ran `market` under the newer one, with `--build`.
All 24 records were checked, with no violation. Columns are in the order of the runs, and times are in ms.

| | 0.7.2 | 0.9.0 | 0.7.2 | 0.9.0 | 0.7.2 | 0.9.0 |
|---|---|---|---|---|---|---|
| Seconds that the CPUs waited for the host | 186 | 667 | 657 | 61 | 9 | 28 |
| `tidewater` at 300,000: read / write p99 | 8.7 / 17 | 3.9 / 11 | 25 / 63 | 7.1 / 23 | 2.8 / 8.5 | 3.1 / 9.1 |
| At 750,000 | 177 / 446 | 8.6 / 31 | 56 / 113 | 11 / 37 | 4.0 / 14 | 4.1 / 19 |
| At 1,500,000 | Failed | 385 / failed | 139 / 737 | 253 / 1,794 | 9.7 / 54 | 6.9 / 26 |
| Calls that failed there | 3,073,218 | 82,861 | 620 | 14,302 | 0 | 0 |
| `trades`: read / write p99 | 2.0 / 8.8 | 2.6 / 10 | 1.7 / 7.4 | 3.2 / 14 | 1.5 / 7.2 | 6.0 / 32 |
| Its cores | 15.1 | 15.9 | 14.0 | 17.6 | 14.1 | 21.0 |
| `hotbank`: p50 / p99 | 7.2 / 115 | 249 / 557 | 6.7 / 23 | 8.5 / 23 | 7.7 / 22 | 152 / 371 |
| `market` at 1,000: p99 | 24 | 14 | 19 | 14 | 21 | 13 |
| At 5,000 | Did 4,055 | 107 | Did 4,360 | 21 | Did 3,916 | 17 |
| At 20,000 | | 360 | | 87 | | 109 |
| At 40,000 | | 19 | | 21 | | 20 |

**`trades` was slower in every run, and `hotbank` in two of three,** the quietest among them. Neither was profiled. The warm-ups were short, so these runs cannot tell slower code from code that takes longer to compile.
The first version, PostgreSQL, the fleet shape and 400 or 1,000 members were not run.

    ./leasehold lab sweep tidewater --members 16 --keys 2000000 --rate 300000 --warm-up 20 --seconds 8 --rates 300000,750000,1500000

| Calls a second | Release | Median read | Read p99 | Median write | Write p99 | Calls that failed | Cores |
|---|---|---|---|---|---|---|---|
| 300,000 | 0.9.0 | 0.22 to 0.28 | 3.1 to 7.1 | 3.1 to 4.5 | 9.1 to 23 | None | 19 to 21 |
| | 0.7.2 | 0.23 to 1.1 | 2.8 to 25 | 3.1 to 20 | 8.5 to 63 | None | 17 to 22 |
| 750,000 | 0.9.0 | 0.23 to 0.30 | 4.1 to 11 | 3.6 to 6.9 | 19 to 37 | None | 25 |
| | 0.7.2 | 0.24 to 1.1 | 4.0 to 177 | 4.1 to 32 | 14 to 446 | None to 2 | 18 to 25 |
| 1,500,000 | 0.9.0 | 0.26 to 0.31 | 6.9 to 385 | 5.7 to 21 | 26 or more | None to 0.7% | 26 to 27 |
| | 0.7.2 | 0.26 to 75 | 9.7 or more | 5.1 or more | 54 or more | None to 26% | 20 to 26 |

    ./leasehold lab sweep market --members 16 --keys 100000 --rate 1000 --warm-up 8 --seconds 6 --rates 1000,5000,20000,40000
    ./leasehold lab sweep trades --members 16 --keys 200000 --rate 175000 --warm-up 15 --seconds 8 --rates 175000
    ./leasehold lab sweep hotbank --members 16 --keys 200000 --rate 40000 --warm-up 12 --seconds 6 --rates 40000

| | Calls a second | Release | Median write | Write p99 | Cores |
|---|---|---|---|---|---|
| `market` | 1,000 | 0.9.0 | 4.4 to 4.6 | 13 to 14 | 5.1 to 5.3 |
| | | 0.7.2 | 4.1 to 5.1 | 19 to 24 | 4.7 to 5.7 |
| | 5,000 | 0.9.0 | 6.7 to 11 | 17 to 107 | 8.1 to 9.0 |
| | | 0.7.2 | 1,600 to 2,200 | 13 to 22% failed | 7.4 to 8.3 |
| | 20,000 | 0.9.0 | 7.4 to 9.5 | 87 to 360 | 12 to 14 |
| | 40,000, the highest tried | 0.9.0 | 6.8 to 7.6 | 19 to 21 | 9.2 to 10 |
| `trades` | 175,000 | 0.9.0 | 3.1 to 4.3 | 10 to 32 | 16 to 21 |
| | | 0.7.2 | 2.6 to 2.9 | 7.2 to 8.8 | 14 to 15 |
| `hotbank` | 40,000 | 0.9.0 | 8.5 to 249 | 23 to 557 | 8.1 to 11 |
| | | 0.7.2 | 6.7 to 7.7 | 22 to 115 | 8.3 to 9.3 |

## 0.9.0 against the first version

6efbdbb and 86b53978 ran in turn, three times, each under its own lab, with [the manual's command](../releases/figures-from-the-manual.md#against-the-first-version). The first lab has no other mode than today's `--tuned`, so 0.9.0 had that.
Its arrivals are even, and today's are Poisson. Columns are in the order of the runs, and times are in ms.

| | First | 0.9.0 | First | 0.9.0 | First | 0.9.0 |
|---|---|---|---|---|---|---|
| Seconds that the CPUs waited for the host | 78 | 88 | 13 | 7 | 1 | 4 |
| 500,000: read p50 / p99 | Died | 0.22 / 3.5 | 0.21 / 4.0 | 0.19 / 1.5 | 0.19 / 2.2 | 0.19 / 1.3 |
| Write p50 / p99 | | 3.5 / 16 | 5.5 / 16 | 2.4 / 6.9 | 3.8 / 9.8 | 2.3 / 6.8 |
| Cores: members / servers | | 17.2 / 3.9 | 13.5 / 8.9 | 16.3 / 4.1 | 13.1 / 7.8 | 15.3 / 3.9 |
| 2,000,000: read p50 / p99 | Died | 0.31 / 22 | Died | 0.30 / 11 | Died | 0.29 / 9.9 |
| Write p50 / p99 | | 9.0 / 94 | | 6.8 / 52 | | 6.7 / 63 |
| Calls that failed in its warm-up | | 6,830 | | 0 | | 0 |

"Died" is a server that ran out of its 1 GiB of direct buffers, which ended the run unchecked. The other eight records had no violation, and no error in the measured seconds.
At 500,000 the servers' CPU has halved, but the members use 2 to 3 cores more. No rate between the two was tried, so these runs give no ratio of capacities.
**At 2,000,000, 0.9.0 missed the loose limits in every run.** 0.6.0 held them in two of three, but as shipped and after 90 s of load at lower rates.

## 0.9.0 with many members on one machine

c6fe5092 and e9b740b7 ran in turn, three times, each under its own lab, with [the manual's commands](../releases/figures-from-the-manual.md#many-members-on-one-machine). The newer lab costs less when idle, so some of the difference may be the lab's.
`mixed` draws its faults as time goes by, so the later ones can differ between runs.

| | 0.7.2 | 0.9.0 | 0.7.2 | 0.9.0 | 0.7.2 | 0.9.0 |
|---|---|---|---|---|---|---|
| Seconds that the CPUs waited for the host | 1,013 | 35 | 1 | 3 | 1 | 9 |
| 400: orphaned keys that the lab gave up on | 3,355 | 0 | 51 | 0 | 2,516 | 0 |
| Errors in the last 5 s, of 100,000 calls offered | 36,161 | 0 | 28,253 | 0 | 28,769 | 0 |
| Errors in all | Not summed | 30,179 | Not summed | 21,463 | Not summed | 22,108 |
| None after second | | 24 | | 21 | | 23 |
| 1,000: errors | | 78,054 | | 64,359 | | 61,865, and 5 in the warm-up |
| None after second | | 32 | | 29 | | 29 |
| The median second's read / write p99, in ms | | 35 / 67 | | 36 / 61 | | 49 / 90 |

No run of 0.9.0 had an error in its first 10 measured seconds, a violation or a false expiry. 0.7.2's runs ended before their check, so whether it would have recovered is not known.
1,000 members started in 80 to 89 s, and left 31 GiB free. They had a million keys, half of the target's, to save time. 0.7.2 was not run at that size.
The time of the shard's return was not kept, so the goal of no failure from 5 s after it is still not shown. [0.8.0 had already ended the collapse](../overload/queue-times.md).

### Earlier single runs

These are single runs of a build shortly before 0.9.0 (42e97ea9), in plaintext and with `--tuned`, with members and servers on one virtual machine of 32 cores. The last two give the servers CPU weight.

    ./leasehold lab run tidewater --tuned --members 400 --keys 2000000 --rate 20000 --warm-up 45 --seconds 100 --faults mixed --seed 9201
    ./leasehold lab run tidewater --tuned --server-weight --members 1000 --keys 2000000 --rate 40000 --seconds 40 --faults mixed --seed 9201
    ./leasehold lab run tidewater --tuned --server-weight --members 400 --keys 400000 --rate 60000 --warm-up 20 --steady 2 --faults long-overload --seed 9201

| | 400, mixed faults | 1,000, mixed faults | 400, overloaded for 60 s |
|---|---|---|---|
| Violations, and keys that did not serve again | 0 | 0 | 0 |
| Leases lost falsely | 0 | 0 | 1 |
| Calls that failed | 30,000 of 3.3 million | 67,000 of 5.3 million | A quarter, and none from 5 s afterwards |
| Cores | 16 | 25 | 30 |

Nearly all errors of the first two came when a whole shard was killed, and was away for 12 and 14 s. The third carried 803,000 calls a second, of which 80,000 were writes.
Offered three times that, it answered 1.8 million, most from the heap. Writes fell to 64,000 a second, and to 46,000 in the worst 5 s.

## 0.9.0 against 0.7.2 again, and PostgreSQL

c6fe5092 and dec45edc ran in turn, each under its own lab, with [the manual's commands](../releases/figures-from-the-manual.md#other-workloads). Their first step is the whole of the earlier comparison, and three more follow at the same rate.
`tidewater` came last in each column: on PostgreSQL, under the newer lab, in those of 0.7.2. Times are in ms, and "failed" is a percentile among the errors.

| | 0.7.2 | 0.9.0 | 0.7.2 | 0.9.0 | 0.7.2 | 0.9.0 |
|---|---|---|---|---|---|---|
| Seconds that the CPUs waited for the host | 8 | 61 | 7 | 9 | 1,001 | 1,939 |
| `trades`, first step: write p50 / p99 | 2.6 / 7.2 | 2.9 / 9.0 | 2.7 / 7.1 | 2.9 / 8.0 | 2.7 / 7.0 | 453 / failed |
| Last step | 2.5 / 6.2 | 2.7 / 6.1 | 2.5 / 5.5 | 2.5 / 5.1 | 2.5 / 5.4 | 76 / 1,942 |
| Calls that failed | 0 | 0 | 0 | 0 | 0 | 35,975 |
| `hotbank`: each step's median | 6.5, 4.6, 4.0, 4.1 | 7.2, 6.3, 5.0, 5.0 | 6.4, 4.8, 4.0, 4.2 | 7.8, 6.0, 5.0, 4.5 | 6.4, 4.9, 4.3, 4.7 | Not kept, 2,294, 1,901, 1,130 |
| Calls that failed | 0 | 0 | 0 | 0 | 0 | 66,493 in those three |

| `tidewater`: read / write p99 | PostgreSQL | 0.9.0 | PostgreSQL | 0.9.0 | PostgreSQL |
|---|---|---|---|---|---|
| 150,000 | 1.3 / 3.3 | | 1.2 / 3.1 | | 75 / failed |
| 200,000 | 1.6 / 4.1 | | 1.5 / 4.1 | | 85 / failed |
| 250,000 | 2.1 / 7.2 | 5.0 / 12 | 1.9 / 6.2 | 1.97 / 6.1 | 133 / failed |
| 350,000 | 5.7 / failed | | 5.5 / failed | | 317 / failed |
| 500,000 | | 7.8 / 31 | | 2.9 / 8.8 | |
| 750,000 | | 2.4 / 11 | | 2.00 / 9.2 | |
| 1,500,000 | | 6.9 / 28 | | 9.7 / 42 | |
| 2,000,000 | | 27 / 92 | | 64 / 232 | |

Time limits stopped the last `hotbank` in its check, and left out the last `tidewater`. The other 16 records had no violation.

- On a quiet host, `hotbank`'s medians of 152 and 249 did not come back, in two runs. Their cause was never found, so that does not show it mended. Step for step, 0.9.0's median is still about a fifth higher.
- Most of the gap on `trades` closes within 30 s more of load. That fits slower compiling, but nothing was profiled.
- The host's wait is known only for a whole column. In the fifth it seems to have begun with PostgreSQL, since 0.7.2's figures are as in its other runs. So the sixth has no control.
- **0.6.0's 2,000,000 at the loose limits was not repeated,** nor was 1,500,000. Its steps were three times as long, and it did not run here, so a regression is neither shown nor ruled out.

## The manual's figures of 0.5.0 and 0.6.0

Members, servers and load share one 32-core AMD EPYC virtual machine with one disk, on OpenJDK 17. Leasehold has 2 shards of 3 replicas, and syncs every write
on a majority. The peer is PostgreSQL 18 alone, with no replica. The checker found no violation in any run. Times are in milliseconds.

Unless a section says otherwise, each side ran three times, in turn with the other, and a cell gives the range. A sweep climbs from its lowest rate
in steps of 30 s, so its keys get warmer along the way. Only the first table is of 0.6.0. The others are of 0.5.0, whose lab did not yet start members
with `setsid`.

### Sixteen busy members

    ./leasehold lab sweep tidewater --members 16 --keys 2000000 --rate 500000 --rates 500000,750000,2000000

| | Calls a second | Median read | Read p99 | Median write | Write p99 | Cores |
|---|---|---|---|---|---|---|
| Leasehold, two runs | 500,000 | 0.18 to 0.19 | 1.4 to 1.5 | 2.5 | 5.4 to 5.9 | 19 |
| | 750,000 | 0.19 to 0.20 | 1.1 | 2.5 | 5.6 | 22 |
| | 2,000,000 | 0.27 to 0.28 | 3.9 to 4.6 | 4.8 to 5.4 | 17 to 22 | 26 |
| The third, whose host withheld two cores | 500,000 | 0.23 | 3.9 | 4.4 | 14 | 20 |
| | 750,000 | 0.25 | 3.4 | 4.6 | 15 | 22 |
| | 2,000,000 | 0.34 | 19 | 9.1 | 79 | 25 |
| `--backend postgres` | 200,000 | 0.67 to 0.75 | 2.01 to 2.51 | 1.7 to 2.0 | 4.2 to 5.4 | 19 |
| | 250,000 | 0.72 to 0.78 | 2.40 to 2.75 | 1.8 to 2.0 | 5.3 to 6.0 | 20 |
| | 300,000 | 0.79 to 0.88 | 2.45 to 3.54 | 2.0 to 2.3 | 11 to 69 | 20 to 21 |

PostgreSQL's rows are from other hours on the same kind of machine. No call failed. The host matters: on a noisier one, in one run of each,
Leasehold's read and write p99 were 3.6 and 14 at 750,000 and 3.3 and 15 at 1,250,000, and PostgreSQL's were 2.8 and 12 at 200,000.
A member's engine is one thread. Once it is over half busy it polls for messages, and so keeps a whole core.

### The fleet shape

Each of 128 members makes 750 calls a second, so hardly any message shares a batch or a wake-up.

    ./leasehold lab sweep tidewater --members 128 --keys 640000 --rate 96000 --cold --warm-up 120 --rates 96000

| Once warm | Cores | Median read | Read p99 | Median write | Write p99 |
|---|---|---|---|---|---|
| Leasehold | 15.8 to 16.3 | 0.15 to 0.16 | 1.1 | 2.1 | 3.9 to 4.2 |
| `--backend postgres` | 22.8 to 23.4 | 0.61 to 0.66 | 2.9 to 3.2 | 1.8 | 4.4 to 4.7 |

About 3 of the cores are the load's own. Leasehold's servers take 3, and PostgreSQL 12.
The same command first offers the full rate to 128 new JVMs, whose compilers fill the machine:

| From cold | Calls that failed | No error after | Both p99s within 25 ms from |
|---|---|---|---|
| Leasehold | 250,000 to 370,000 | 28 to 31 s | 53 to 55 s |
| PostgreSQL | None | | 23 to 27 s |

So when a whole fleet starts on busy machines, [let its players in gradually](../../docs/deploying.md#starting-a-whole-fleet).

### Other workloads

In `trades` half of the writes are transfers. In `hotbank`, all calls are transfers into one key; it had 200,000 keys, and steps of 10 s.

    ./leasehold lab sweep trades --members 16 --keys 2000000 --rate 175000 --rates 175000,450000,700000

| | Calls a second | Read p99 | Write p99 | Calls that failed |
|---|---|---|---|---|
| `trades` | 175,000 | 2.4 to 2.6 | 9.0 | None |
| | 450,000 | 3.4 to 5.3 | 16 to 27 | None |
| | 700,000 | 4.4 to 5.3 | 16 to 32 | None |
| `trades --backend postgres` | 175,000 and 200,000 | 2.3 to 4.1 | 5.0 to 6.3 in two runs | A tenth, in the other run |
| `hotbank` | 50,000 | | 15 to 21 | None |
| | 75,000 | | 59 or more | None to 9% |

These next are single sweeps of 16 members on 2 million keys, from before the last changes of 0.6.0.

| Workload | Calls a second | Leasehold: read / write p99 | PostgreSQL |
|---|---|---|---|
| `logins` | 250,000 | 2.7 / 7.7 | 1.9 / 4.3 at 200,000, and 2.7 / 14 at 275,000 |
| | 750,000, the highest tried | 4.8 / 13 | |
| `unsticky` | 150,000 | 4.3 / 9.5 | Not run |
| | 450,000, the highest tried | 9.9 / 19 | |

### Ways to call

These are 4 members at 20,000 calls a second on 200,000 keys, with one shard and 5 cores in all.

| | Option of the lab | The members' cores | Median read | Median write |
|---|---|---|---|---|
| Futures | | 1.1 | 0.18 | 2.2 to 2.5 |
| With TLS | `--tls` | 1.1 to 1.2 | 0.17 to 0.18 | 2.0 to 2.2 |
| With JSON records | `--values json` | 1.2 | 0.18 to 0.19 | 2.2 to 2.5 |
| On JDK 25 | | 1.1 to 1.2 | 0.18 to 0.19 | 2.2 to 2.5 |
| Blocking, from platform threads | `--calls platform` | 1.9 to 2.0 | 0.32 to 0.35 | 2.5 to 2.8 |
| Blocking, from virtual threads on JDK 25 | `--calls virtual` | 2.1 | 0.27 to 0.28 | 2.5 to 2.8 |

The blocking rows include handing each call to another thread.
