# Gaps that grow with the batch

In the fleet shape, gateways [missed only the CPU of everything](gateways-at-size.md#the-fleet-shape-on-32-cores): 0.79 of PostgreSQL alone, where the aim is 0.7. That is 2.2 cores. The database and the gateways had 4.4.
The median write, at 1.43 times the peer's, and read p99, at 0.66, had time to spare.

The roofline is the rows alone: 14,000 commits, 3,000 claims and 7,000 reads a second take about 1 core. The rest is the calls, of which a gateway made up to 3,800 a second.

## Each gap alone

[The store alone](gateway-rate.md#two-designs-against-the-logged-pages) at those rates, on 7 cores of a busy machine. The gaps took turns each second, and each figure is the median of nine. Times are p50 / p99 in ms.

| Gaps of commits, reads and claims, ms | The database's cores | The caller's | Commit | Read | Claim |
|---|---|---|---|---|---|
| 1, 0.4, 3, as in 0.5.0 | 3.38 | 0.80 | 4.8 / 13 | 1.1 / 4.5 | 5.9 / 13 |
| 2, 0.4, 3 | 2.99 | 0.80 | 6.0 / 13 | 1.0 / 3.9 | 6.2 / 13 |
| 3, 0.4, 3 | 2.87 | 0.77 | 6.7 / 15 | 1.1 / 3.9 | 5.9 / 14 |
| 1, 1, 3 | 3.03 | 0.67 | 4.8 / 13 | 1.4 / 4.0 | 5.9 / 13 |
| 1, 0.4, 8 | 3.02 | 0.75 | 3.9 / 11 | 0.9 / 3.1 | 8.8 / 17 |
| 2, 0.8, 6 | 2.60 | 0.67 | 5.3 / 11 | 1.2 / 4.0 | 7.6 / 15 |
| 3, 1, 8 | 2.15 | 0.59 | 6.3 / 13 | 1.3 / 4.1 | 8.8 / 16 |

A longer gap for commits than 3 ms would take the median write past twice the peer's.

## The rule

Fixed gaps of that length would slow a small cluster, whose database has little to save. So the gap after a batch is the old one for two requests, and grows in proportion up to three times that for six (e51c24e).
A longer gap makes a larger batch, so it settles at its longest above about 2,000 commits, 5,000 reads or 700 claims a second. A lane waits out its gap on a connection. So a member that connects directly,
whose lanes have one each, keeps the old gaps.

End to end: `tidewater`, 3 members, 200,000 keys, 36,000 a second, on the same 7 cores. Three alternating runs of 12 s:

| | The database's cores | The gateways' | All | Median write | Read p99 |
|---|---|---|---|---|---|
| Before | 2.44, 2.44, 2.55 | 0.57, 0.62, 0.61 | 5.6, 5.7, 5.8 | 10.9, 9.2, 9.5 | 19, 13, 15 |
| After | 1.48, 1.66, 1.75 | 0.45, 0.51, 0.53 | 4.4, 4.7, 5.1 | 5.7, 7.2, 8.2 | 7.4, 6.8, 9.3 |

Those cores were nearly full, which is why calls got quicker too. With idle ones a write takes longer, as in the first table.

At 45,000 commits a second a queue of 100 is sent whatever the gap, and the longer gaps saved 6%. Sending at 200 saved another 7%, and at 50 cost 8%. That was one run on full cores,
and 200 had [lost on idle ones](gateways-at-size.md#reads-and-claims-that-waited-for-the-batch-before), so 100 stays.

By the first table the fleet shape saves about 1.4 cores, which would make 0.73. That is an estimate, and still a miss.
