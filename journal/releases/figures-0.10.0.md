# What 0.10.0's fixes cost

A JSON argument or result whose class has defaults costs far more than it did: a call with both takes 39 µs in place of 9. That is the price of [legends](../values/legends.md), and the fix stays.
Nothing else differs by more than the runs do.

0.9.1 (daa6eb71) and a build of 0.10.0 ran in turn, three times, on one 32-core AMD EPYC virtual machine. That build is cf27c048. It has the first fixes to the codec, deploys, repairs and receipts, and lacks
those to a shard's clock and what testers found afterwards. Both sides had [the lab's own fix](../bugs/lab-json-values.md). No fix was measured by itself.

    ./leasehold lab run trades --values json --members 16 --keys 200000 --rate 100000 --warm-up 20 --seconds 10
    ./leasehold run journal/programs/PayloadCost.java

The second is one member of an embedded cluster, with 500 commands in flight, each of which returns its argument. The columns are in the order of the runs.

| | 0.9.1 | 0.10.0 | 0.9.1 | 0.10.0 | 0.9.1 | 0.10.0 |
|---|---|---|---|---|---|---|
| Seconds that the CPUs waited for the host | 37 | 78 | 46 | 105 | 19 | 4 |
| `trades`: read p99, ms | 3.2 | 5.6 | 4.9 | 6.8 | 3.1 | 2.6 |
| Median write | 3.4 | 4.8 | 3.9 | 6.9 | 3.6 | 2.9 |
| Write p99 | 11 | 22 | 17 | 25 | 11 | 9.3 |
| Cores | 16.1 | 16.9 | 17.3 | 18.4 | 16.0 | 15.0 |
| A plain record, µs a call | 6.6 | 6.7 | 6.9 | 6.4 | 7.7 | 6.4 |
| A class with defaults | 8.8 | 39 | 9.1 | 38 | 10 | 46 |

No call failed, and the checker found no violation. The times of `trades` follow the host's wait, so these runs would not show a cost of a few percent.

Not measured: tables with history, classes whose creators now run twice, and reads that wait for a commit with timers.
