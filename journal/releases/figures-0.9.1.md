# Is 0.9.1 slower than 0.9.0?

Perhaps by a few percent on `trades`. On `tidewater` and `market` the runs differ by more than the releases do.

0.9.0 (c7e377cf) and a build of 0.9.1 (da379808) ran in turn, three times, as shipped and each under its own lab, on one 32-core AMD EPYC virtual machine.
That build lacks the release's last changes to arguments' digests, to forms and to dialling. Each pair had a new seed, from 482601 to 482603.

    ./leasehold lab sweep tidewater --members 16 --seed SEED --keys 2000000 --rate 500000 --warm-up 15 --seconds 10 --rates 1000000,1000001
    ./leasehold lab sweep trades --members 16 --seed SEED --keys 200000 --rate 175000 --warm-up 15 --seconds 8 --rates 175000,175001,175002,175003
    ./leasehold lab sweep market --members 16 --seed SEED --keys 100000 --rate 1000 --warm-up 8 --seconds 6 --rates 1000,5000,20000,40000

The columns are in the order of the runs. Times are p50 / p99 in ms, and "failed" is a percentile among the errors. Errors are counted in the measured seconds only.

| | 0.9.0 | 0.9.1 | 0.9.0 | 0.9.1 | 0.9.0 | 0.9.1 |
|---|---|---|---|---|---|---|
| Seconds for all three | 256 | 239 | 392 | 243 | 242 | 240 |
| Seconds that the CPUs waited for the host | 27 | 10 | 17 | 22 | 6 | 7 |

Sixteen of the 18 records were checked, with no violation. They include all nine of 0.9.1, with 120 million operations. In its second `tidewater`, 22 writes of unknown outcome were checked only by count.

**0.9.0's second `tidewater` and `trades` were not checked.** The checker refused both records, because the clock had been set during the run.
That `trades` took 188 s by the wall clock, and yet a time limit of 120 s did not end it. So the machine was probably paused, which the wait above does not show. Their logs were not kept.

## `tidewater` at 1,000,000 a second

| | 0.9.0 | 0.9.1 | 0.9.0, unchecked | 0.9.1 | 0.9.0 | 0.9.1 |
|---|---|---|---|---|---|---|
| Seconds of CPU that the host withheld | 21 | 6 | 1 | 17 | 3 | 2 |
| First step: reads | 14 / failed | 0.28 / 34 | 18 / failed | 137 / failed | 0.27 / 27 | 0.26 / 26 |
| Writes | 291 / failed | 7.5 / 105 | failed / failed | 1,786 / failed | 5.7 / 48 | 5.2 / 88 |
| Calls that failed | 1,068,047 | 0 | 1,547,862 | 796,946 | 0 | 0 |
| Cores | 27.7 | 26.7 | 29.1 | 29.4 | 26.8 | 26.7 |
| Second step: reads | 0.24 / 69 | 0.23 / 3.5 | 3.3 / failed | 0.23 / 5.7 | 0.22 / 2.7 | 0.23 / 2.8 |
| Writes | 6.9 / 164 | 3.7 / 16 | failed / failed | 4.1 / 21 | 3.4 / 11 | 3.5 / 12 |
| Calls that failed | 0 | 0 | 1,903,538 | 0 | 0 | 0 |
| Cores | 25.5 | 25.0 | 28.1 | 25.2 | 25.1 | 25.0 |

To save time, the warm-up was half of the lab's default, and the first step doubled its rate. **Both releases failed calls in that step,** in the two checked runs from which the host withheld the most.
In the quietest pair, the last, they are alike, except that 0.9.1's write p99 in the first step is 88 against 48.

## `trades` at 175,000 a second

| | 0.9.0 | 0.9.1 | 0.9.0, unchecked | 0.9.1 | 0.9.0 | 0.9.1 |
|---|---|---|---|---|---|---|
| Seconds of CPU that the host withheld | 4 | 3 | 10 | 4 | 2 | 2 |
| Writes: first step | 2.77 / 7.7 | 2.94 / 8.4 | 9.21 / 118 | 2.77 / 8.1 | 2.65 / 6.9 | 2.72 / 7.2 |
| Second | 2.62 / 6.6 | 2.70 / 7.1 | 4.00 / 27 | 2.65 / 7.4 | 2.59 / 6.3 | 2.67 / 6.5 |
| Third | 2.54 / 5.8 | 2.64 / 6.2 | 3.58 / 24 | 2.61 / 6.1 | 2.58 / 6.0 | 2.69 / 7.1 |
| Last | 2.56 / 5.6 | 2.62 / 6.0 | failed / failed | 2.58 / 6.0 | 2.56 / 5.6 | 2.56 / 5.5 |
| Reads: first step | 0.18 / 1.8 | 0.19 / 2.1 | 0.25 / 35 | 0.18 / 1.9 | 0.18 / 1.6 | 0.18 / 1.6 |
| Second | 0.18 / 1.3 | 0.18 / 1.5 | 0.21 / 8.1 | 0.18 / 1.5 | 0.18 / 1.3 | 0.18 / 1.4 |
| Third | 0.17 / 1.1 | 0.18 / 1.2 | 0.20 / 7.7 | 0.18 / 1.2 | 0.18 / 1.2 | 0.18 / 1.4 |
| Last | 0.17 / 1.1 | 0.18 / 1.2 | 1,999 / failed | 0.18 / 1.2 | 0.18 / 1.1 | 0.17 / 1.1 |
| Cores: first step | 15.1 | 15.9 | 25.6 | 15.0 | 14.2 | 14.8 |
| Second | 13.5 | 14.1 | 20.7 | 13.8 | 13.2 | 13.9 |
| Third | 12.6 | 13.2 | 19.6 | 12.9 | 13.0 | 13.6 |
| Last | 12.6 | 13.0 | 13.8 | 12.7 | 12.6 | 12.7 |
| Calls that failed | 0 | 0 | 542,702, in the last step | 0 | 0 | 0 |

**In all eight steps of the first and last pairs, 0.9.1 used more CPU,** by 1 to 5%. Its median write was 0 to 6% longer, and its write p99 from 1% shorter to 18% longer.
That is about as much as 0.9.0's two runs differ in their first step, so two pairs do not prove it. Nothing was profiled.
[0.9.0 was behind 0.7.2](../speed/baseline.md#090-against-072-again-and-postgresql) on this workload too. 0.7.2 then used 13.9 to 14.5 cores in the first step, and 11.9 to 12.3 in the last.

## `market`

No call failed.

| Calls a second | 0.9.0 | 0.9.1 | 0.9.0 | 0.9.1 | 0.9.0 | 0.9.1 |
|---|---|---|---|---|---|---|
| Writes: 1,000 | 3.8 / 12 | 4.0 / 12 | 3.8 / 13 | 3.6 / 13 | 4.4 / 14 | 4.6 / 13 |
| 5,000 | 6.5 / 18 | 6.6 / 18 | 6.5 / 19 | 6.1 / 15 | 6.0 / 19 | 6.8 / 18 |
| 20,000 | 6.5 / 29 | 6.1 / 19 | 7.5 / 42 | 6.1 / 36 | 6.5 / 16 | 6.9 / 21 |
| 40,000 | 7.4 / 59 | 6.9 / 23 | 7.9 / 68 | 7.0 / 50 | 6.5 / 17 | 7.6 / 19 |
| Cores: 1,000 | 4.4 | 4.4 | 4.4 | 4.6 | 5.1 | 5.4 |
| 5,000 | 8.3 | 7.9 | 7.8 | 7.1 | 7.6 | 7.6 |
| 20,000 | 10.6 | 9.4 | 12.2 | 9.7 | 10.4 | 10.6 |
| 40,000 | 9.6 | 8.8 | 10.1 | 9.0 | 8.4 | 9.4 |

At 20,000 and 40,000, 0.9.1 was ahead in two pairs and behind in the third. The ranges overlap at every rate, so no gain is shown.

## Not run

`hotbank`, PostgreSQL, `tidewater` at other rates, and timers. So 20,000 timers a second among 10 million is [still not measured](../features/timers.md#pace).
