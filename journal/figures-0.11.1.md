# What 0.11.1's fixes cost

Three alternating runs of 0.9.1 (daa6eb71) and of 0e49e6ec, on 32 cores that ran nothing else. That commit has the lock that each commit takes for the retention's clock, and the further message at each renewal.

    ./leasehold lab run trades --members 4 --keys 100000 --rate 25000 --shards 2 --seconds 15 --warm-up 28 --server-jvm=-Xmx1g

| | 0.9.1 | 0e49e6ec |
|---|---|---|
| Write p50, ms | 2.29, 2.13, 2.40 | 2.24, 2.19, 2.13 |
| Write p99, ms | 5.05, 4.51, 5.47 | 4.70, 4.48, 4.58 |
| Read p99, ms | 1.03, 0.95, not kept | 0.96, 0.94, 0.95 |
| Cores | 4.87, 4.56, 5.28 | 4.59, 4.48, 4.71 |

No cost shows, and the spread would hide a tenth. PostgreSQL, and the digest of an own codec's argument, were not measured.
