# What 0.11.0's fixes cost

No cost stands out from the differences between runs. 0.9.1 (daa6eb71) and a build of 0.11.0 ran in turn, three times, on one 32-core AMD EPYC virtual machine. No fix was measured by itself.

That build is f00886a8. It has [kept arguments](kept-arguments.md), [bounded feeds](feed-bounds.md) and [unshared commits](unshared-commits.md).

    ./leasehold lab run market --members 16 --keys 100000 --rate 20000 --warm-up 15 --seconds 8 --shards 2   # and 4
    ./leasehold lab run trades --members 16 --keys 200000 --rate 60000 --warm-up 18 --seconds 8 --history --feed --timers

The columns are in the order of the runs, and times are in ms.

| | 0.9.1 | 0.11.0 | 0.9.1 | 0.11.0 | 0.9.1 | 0.11.0 |
|---|---|---|---|---|---|---|
| Seconds that the CPUs waited for the host | 183 | 17 | 154 | 78 | 158 | 13 |
| `market`, 2 shards: median write, p99 | 6.9, 22 | 6.4, 15 | 7.5, 21 | 6.7, 15 | 7.1, 17 | 6.9, 16 |
| Cores | 8.8 | 8.0 | 9.7 | 8.7 | 9.0 | 8.5 |
| `market`, 4 shards | 16, 75 | 8.0, 27 | 7.7, 17 | 13, 41 | 13, 48 | 8.7, 21 |
| Cores | 14.0 | 11.7 | 11.6 | 13.1 | 14.2 | 12.4 |
| `trades` | 4.8, 26 | 3.5, 13 | 3.5, 13 | 5.6, 20 | 3.4, 12 | 3.4, 11 |
| Cores | 16.5 | 14.5 | 13.9 | 17.0 | 14.2 | 13.9 |

No call failed, and the checker found no violation. The host's wait happened to fall mostly on 0.9.1, so the table shows no gain, and would hide a cost of a tenth or so.
The highest rate that a market holds was not measured.
