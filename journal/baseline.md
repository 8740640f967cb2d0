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
