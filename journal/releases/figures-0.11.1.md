# What 0.11.1's fixes cost

Three alternating runs of 0.9.1 (daa6eb71) and of 0e49e6ec, on 32 cores that ran nothing else. That commit has the lock that each commit takes for the retention's clock, and the further message at each renewal.

    ./leasehold lab run trades --members 4 --keys 100000 --rate 25000 --shards 2 --seconds 15 --warm-up 28 --server-jvm=-Xmx1g

| | 0.9.1 | 0e49e6ec |
|---|---|---|
| Write p50, ms | 2.29, 2.13, 2.40 | 2.24, 2.19, 2.13 |
| Write p99, ms | 5.05, 4.51, 5.47 | 4.70, 4.48, 4.58 |
| Read p99, ms | 1.03, 0.95, not kept | 0.96, 0.94, 0.95 |
| Cores | 4.87, 4.56, 5.28 | 4.59, 4.48, 4.71 |

No cost shows, and the spread would hide a tenth.

The same against 40f1912b, which has the final code. It adds a decoding of the ledger at each load, and PostgreSQL's look for ids that are dated ahead.

    ./leasehold lab run tidewater --members 4 --keys 1000000 --rate 50000 --warm-up 25 --seconds 15
    ./leasehold lab run tidewater --store postgres --members 4 --keys 200000 --rate 30000 --warm-up 25 --seconds 15

| | 0.9.1 | 40f1912b |
|---|---|---|
| Bundled: members' cores | 2.72, 2.45, 2.57 | 2.92, 2.89, 2.69 |
| Bundled: write p50, ms | 1.96, 2.14, 2.33 | 2.05, 2.42, 2.32 |
| Bundled: write p99, ms | 6.46, 4.89, 5.44 | 5.38, 6.62, 4.93 |
| Bundled: longest write, ms | 21, 16, 15 | 27, 67, 13 |
| PostgreSQL: write p50, ms | 8.19, 9.02, 8.96 | 7.62, 7.68, 7.46 |
| PostgreSQL: write p99, ms | 20.0, 21.4, 21.5 | 18.6, 18.8, 17.5 |

Members take about a tenth more CPU, in each pair of runs. That is for all fixes since 0.9.1 together. On PostgreSQL, 0.9.1's runs waited longer for the host's cores, so the gain may be noise.

A model-run test measured ids that are dated ahead, on a busy machine and against 0.11.0. With 48 direct members and PostgreSQL's clock 2 s behind, a put's p99 was 137 and 125 ms, against 49 and 48. No put failed.
Every id then counts as ahead, and the members probably race for the coordinator's mark. No larger fleet was measured soundly.
