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

Everything above, and [the figures of 0.3.0](figures-0.3.0.md), used what is now `--tuned`. These are the same lab's defaults (b0612aa, with `--build` for 0.3.0),
on a quiet 32-core machine, one run each. The commands are in [performance](../docs/performance.md).

| Fleet shape | Errors from cold | Last error | Loose limits from | Then: cores | Read p50 / p99 | Write p50 / p99 |
|---|---|---|---|---|---|---|
| Floor | 0 | | 11 s | 7.7 | 0.12 / 0.46 | 1.6 / 3.3 |
| PostgreSQL | 6,867 | 5 s | 28 s | 24.6 | 0.81 / 4.9 | 2.0 / 6.8 |
| 0.3.0, still compiling after 170 s | 11.7 million | 156 s | never | 25.6 | 0.18 / 69 | 8.0 / 252 |
| 8f4b7f5, the new engine before any tuning | 14.3 million in 150 s | never stopped | never | 31.3 | failed | failed |
| 8716e8d, two hours later | 764,125 | 40 s | 64 s | 16.3 | 0.16 / 1.2 | 2.2 / 4.7 |

The last row is not the product's gain alone. Between them the lab began to start servers [in sessions of their own](cold-fleet.md), as PostgreSQL does for itself,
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

[What keeps reads over 2 ms](read-tail.md), [the fleet's CPU](short-path.md#the-fleet-shape-on-32-cores), [the cold start](cold-fleet.md) and [the hot bank](hot-keys.md) have the profiles and the designs tried.

## 0.6.0

Three sweeps of `tidewater` with 16 members on ce20556, at 500,000, 750,000 and 2,000,000 a second. They did not alternate with the peer. A machine was used only if its host withheld under 1% of the CPU in a probe of 4 s,
which turned one down. The first run lost two cores to its host all the same.

| | Read p99 | Read p99.9 | Write p99 |
|---|---|---|---|
| 500,000 | 3.90, 1.53, 1.40 | 9.2, 4.6, 4.0 | 14.4, 5.9, 5.4 |
| 750,000 | 3.41, 1.05, 1.09 | 8.5, 4.0, 3.9 | 14.7, 5.6, 5.6 |
| 2,000,000 | 19.2, 3.92, 4.58 | 63, 16, 23 | 78.8, 17.3, 21.9 |

Against the 250,000 that PostgreSQL has held at best, that is 3 at the tight limits and 8 at the loose, in two runs of three. No higher rate was tried there.
Three things changed since 0.5.0: [polling](read-tail.md#staying-awake), [cheaper commits](commit-cost.md), and the lab's [groups of processes](cold-fleet.md#what-was-tried). The first two were measured alone, and the third was not,
so some of the gain may be the lab's and may hold for the peer too.

One pair then ran back to back on the development machine, with the new lab. Neither side held the tight limits there. Leasehold's read and write p99 were 5.7 and 18.8 at 500,000, 3.6 and 14.3 at 750,000, 2.3 and 9.2 at 1,000,000,
and 3.3 and 14.5 at 1,250,000. PostgreSQL's were 2.8 and 11.6 at 200,000, 3.1 and 78 at 250,000, and 3.5 and 241 at 300,000; its record was not checked. So the new groups did not visibly help the peer.
