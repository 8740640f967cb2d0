# What 0.11.0's fixes cost

A call whose JSON argument and result have defaults takes 48 µs, where 0.9.1 takes 8.4; [0.10.0](figures-0.10.0.md) took 39 on another day. No other cost stands out from the differences between runs.
0.9.1 (daa6eb71) and a build of 0.11.0 ran in turn, three times, on one 32-core AMD EPYC virtual machine. No fix was measured by itself.

## Markets, history, feeds and timers

The build is f00886a8. It has [kept arguments](../calls/kept-arguments.md), [bounded feeds](../features/feed-bounds.md) and [unshared commits](../store/unshared-commits.md).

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

## JSON

The build is ea0c2b06, which adds the fixes to overload, retries and legends. It lacks the last ones to digests and to a slow handler's turns. Both sides had [the lab's own fix](../bugs/lab-json-values.md).

    ./leasehold lab run trades --values json --members 16 --keys 200000 --rate 100000 --warm-up 18 --seconds 8
    ./leasehold run journal/programs/PayloadCost.java

| | 0.9.1 | 0.11.0 | 0.9.1 | 0.11.0 | 0.9.1 | 0.11.0 |
|---|---|---|---|---|---|---|
| Seconds that the CPUs waited for the host | 93 | 46 | 16 | 3 | 9 | 8 |
| `trades`: read p99, ms | 8.8 | 5.5 | 4.1 | 3.7 | 3.6 | 3.4 |
| Median write, p99 | 7.4, 31 | 4.5, 19 | 3.6, 14 | 3.5, 12 | 3.5, 12 | 3.1, 12 |
| Cores | 18.3 | 17.1 | 17.0 | 17.3 | 17.0 | 15.4 |
| A plain record, µs a call | 6.7 | 7.1 | 6.5 | 7.0 | 6.1 | 6.3 |
| A class with defaults | 10 | 53 | 8.3 | 48 | 8.4 | 47 |

No call failed here either. Not measured: PostgreSQL, `import`, Protocol Buffers, payloads with a serializer, a feed's lag, and a load in which every write has a caller's id.
