# 0.12.0 midway, beside the baseline

Batches, placement, ids in the commit, the brake, the lease of 2 s and native TLS had not been compared together with the baseline, ccecbc1d.
The two sides took three turns each on a 32-core machine, as shipped, with 16 members. Each cell lists the three runs in order, and times are in ms. No run used TLS or a fault.

**Steady `tidewater` and `trades` got over 10% worse.** `tidewater`'s p99s rose by half or more at the median, and its CPU by 9%, and both were worse in every pair.
`trades` took 11% more CPU and had a 16% longer write p99 at the median, but its third pair was level. `market` and `market-flat` got much better.

Of the 30 runs, 29 were checked and had no violation. The other was the baseline's first `market`, whose check our time limit of 100 s stopped.

## Steady load, on f4b7f515

    ./leasehold lab run tidewater --members 16 --keys 500000 --rate 500000 --warm-up 20 --seconds 8    # and with --ids 100
    ./leasehold lab run trades --members 16 --keys 200000 --rate 100000 --warm-up 14 --seconds 6

Both sides held every rate, and no measured call failed. Other tenants took at most 0.1% of the CPU, but for 0.5% in the baseline's first run with ids and 0.7% in the first new `trades`.

| | | The baseline | f4b7f515 | The medians |
|---|---|---|---|---|
| `tidewater` | Cores | 22.7, 22.2, 22.1 | 24.3, 24.2, 24.5 | +9% |
| | The members' | 17.8, 17.5, 17.2 | 18.7, 18.6, 19.0 | +7% |
| | The store's | 3.62, 3.44, 3.54 | 4.41, 4.32, 4.37 | **+23%** |
| | All compilers' | 1.4, 1.3, 1.3 | 2.1, 2.2, 2.1 | |
| | Read p99 | 2.99, 2.42, 2.54 | 4.22, 3.65, 4.25 | **+66%** |
| | Write p50 | 2.72, 2.53, 2.50 | 3.06, 2.86, 3.12 | **+21%** |
| | Write p99 | 8.77, 7.87, 7.74 | 12.5, 10.4, 11.8 | **+50%** |
| | Failed in the warm-up | 1,753, 0, 0 | 13, 0, 0 | |
| With `--ids 100` | Cores | 25.6, 26.0, 25.7 | 25.7, 25.7, 25.3 | 0% |
| | The store's | 5.33, 5.63, 4.96 | 5.89, 6.19, 5.45 | **+11%** |
| | Read p99 | 6.50, 3.73, 4.00 | 4.29, 4.25, 3.63 | +6% |
| | Write p50 | 5.12, 4.03, 3.90 | 4.45, 4.51, 3.90 | +10% |
| | Write p99 | 26.6, 13.6, 55.3 | 14.8, 16.1, 13.8 | -44% |
| | Failed in the warm-up | 1,366, 0, 0 | **3,298, 5,676, 21** | |
| `trades` | Cores | 17.1, 17.9, 17.0 | 20.6, 18.9, 17.2 | **+11%** |
| | The store's | 3.65, 3.77, 3.52 | 4.81, 4.67, 4.00 | **+28%** |
| | All compilers' | 3.3, 3.7, 3.3 | 4.9, 4.4, 3.6 | |
| | Read p99 | 3.76, 3.74, 3.47 | 5.82, 4.09, 3.23 | +9% |
| | Write p50 | 3.07, 3.18, 3.09 | 4.70, 3.52, 3.07 | **+14%** |
| | Write p99 | 11.6, 11.7, 11.0 | 18.9, 13.4, 10.8 | **+16%** |

The warm-ups are short, and shorter than in [the earlier comparison](../speed/where-time-goes.md). Compilers account for 0.8 of `tidewater`'s 2.1 further cores, and for 1.1 of the 1.8 in `trades`, so a warm fleet may lose less.
Which change costs the rest was not measured, and neither was why calls with ids fail in the warm-up.

## `market`, on 25ff7dfd

    ./leasehold lab sweep market --members 16 --keys 100000 --rate 35000 --warm-up 24 --seconds 4 --rates 50000,80000,130000

**Other tenants disturbed the first two pairs.** "Failed" means that over 1% of the calls did.

| | The baseline | 25ff7dfd |
|---|---|---|
| CPU that other tenants took | 10.6%, 8.5%, 1.4% | 9.6%, 17.8%, 0.7% |
| 50,000 a second, all answered: write p99 | 819, 1,425, 103 | 84.5, 122, 22.3 |
| 80,000: answered a second | 79,728, 73,782, 79,729 | 79,727, 79,729, 79,727 |
| Write p99 | 1,393, failed, 1,761 | 68.6, 45.8, 48.9 |
| 130,000, with a failed p99 on both sides: answered a second | 62,288, 66,511, 41,975 | 88,554, 117,595, 110,779 |

Only the quiet new run held 50,000 within 25 ms, and the aim of 300,000 is far off. The baseline made 1,400 to 3,900 loans a second in the two runs that reported them, and the new code under 2.
So some of the gain may come from placement and not from [the batches](../calls/batches.md). They were not measured apart.

## `market-flat` with JSON, on 86c4e6f0

    ./leasehold lab sweep market-flat --values json --members 16 --keys 50000 --rate 15000 --warm-up 12 --seconds 3 --rates 20000,60000

The code is that of 25ff7dfd. Other tenants took 0.1 to 0.3%. The warm-up is very short.

| | The baseline | 86c4e6f0 |
|---|---|---|
| 20,000 a second, all answered: write p50 | 8.00, 8.57, 7.74 | 9.86, 8.51, 8.83 |
| Write p99 | 31.1, 27.8, 21.9 | 21.5, 17.9, 19.1 |
| Cores | 11.9, 12.0, 11.9 | 10.7, 8.96, 9.19 |
| 60,000: answered a second | 9,641, 11,952, 7,610 | 59,674, 59,966, 59,243 |
| Calls that failed | 150,983, 144,045, 157,070 | 876, 0, 2,169 |
| Write p99 | Failed in all | 2,343, 1,860, failed |

The typical write at 20,000 is a tenth slower. Neither side holds 60,000: the new one's typical write took about a second there, so a longer step would probably fail more. In each of the baseline's runs, 512 to 3,211 writes of unknown outcome were checked only by count.

## Not measured

The time ran out before `hotbank`, `market-flat` with binary values, and the loss of a zone with 96 members, whose command is in [the entry on orphans](../ownership/orphans.md).
