# 0.12.0 late: `tidewater` at two million, and `market`

42229c2d and an older commit took three turns each on a 32-core machine, with 16 members. Each cell lists the three runs in order, and times are in ms.
No run used TLS or a fault. A p99 that "failed" means that over 1% of those calls did. All twelve runs were checked and had no violation.

**Whether `tidewater` got slower at 2,000,000 a second is still open,** because other tenants disturbed every run.
**`market` now answers about 150,000 a second, where the older code collapses, but its p99 at 100,000 was worse in every pair.**

## `tidewater` without ids, beside the baseline

    ./leasehold lab sweep tidewater --members 16 --keys 500000 --rate 500000 --ids 0 --warm-up 45 --seconds 8 --rates 500000,1000000,2000000

[One earlier step of 6 s](../speed/ordinary-call.md) had a write p99 of 114 ms at 2,000,000, against the baseline's 22. These runs were meant to repeat it.

A syntax error in our summary's script lost the steps at 500,000 and 1,000,000, and there was no time to run them again. What remains is the last step and the end of the warm-up.

| | The baseline, ccecbc1d | 42229c2d |
|---|---|---|
| CPU that other tenants took | **37.7%, 12.1%, 2.9%** | **12.6%, 14.4%, 6.1%** |
| The warm-up's last two reports of 5 s, at 500,000: read p99 | 655 and 594, 15.3 and 3.02, 2.64 and 3.66 | 15.7 and 21.3, 23.2 and 18.1, 4.61 and 4.38 |
| Write p99 | Both failed, 51.7 and 10.2, 8.03 and 13.2 | 42.2 and 51.7, 54.3 and 45.6, 13.8 and 15.0 |
| Failed in the whole warm-up | At least 430,723, 0, 0 | 0, 0, 0 |
| 2,000,000: answered a second | 1,758,945, 1,882,552, 1,914,991 | 1,767,076, 1,888,625, 1,996,698 |
| Calls that failed | 1,926,228, 936,456, 676,934 | 1,860,264, 887,903, 23,301 |
| Read p50 | 52.5, 4.29, 1.38 | 5.25, 1.36, 0.415 |
| Read p99 | 1,253, failed, 745 | Failed, failed, 360 |
| Write p50 | Failed, 268, 157 | 659, 266, 28.5 |
| Write p99 | Failed in all | Failed, failed, 971 |
| Cores | 17.1, 24.8, 26.5 | 27.0, 26.7, 25.9 |

Neither side held 2,000,000, and the baseline came nowhere near its earlier 22 ms. So these runs neither confirm nor rule out a regression.
The new code's p99s at the end of the warm-up were worse in the second and third pairs, in which it also lost more CPU to others. The stolen share is that of the whole run, not of a step.
In the baseline's first run, 216 writes of unknown outcome were checked only by count.

## `market`, beside 0e351f05

    ./leasehold lab sweep market --members 16 --keys 100000 --rate 35000 --warm-up 28 --seconds 4 --rates 50000,100000,150000

The machine was quiet. This workload has no reads.

| | 0e351f05 | 42229c2d |
|---|---|---|
| CPU that other tenants took | 0.33%, 0.02%, 0.11% | 0.68%, 0.07%, 0.04% |
| Failed in the warm-up | 157, 0, 0 | 0, 0, 0 |
| 50,000 a second, all answered: write p50 | 8.38, 7.58, 7.62 | 7.39, 7.17, 6.46 |
| Write p99 | 20.6, 16.6, 18.0 | 18.7, 16.1, 15.4 |
| Cores | 8.23, 7.78, 8.00 | 7.92, 8.04, 7.23 |
| 100,000, all answered: write p50 | 20.6, 12.0, 12.5 | 14.3, 10.9, 8.83 |
| Write p99 | 127, 28.9, 64.3 | **147, 215, 94.7** |
| Cores | 9.12, 8.46, 8.72 | 8.85, 8.55, 8.71 |
| 150,000: answered a second | 84,272, 101,857, 97,033 | 150,255, 149,745, 150,255 |
| Calls that failed | 263,922, 193,592, 212,887 | 0, 2,033, 0 |
| Write p50 | 2,359, 1,638, 1,769 | 80.4, 322, 49.7 |
| Write p99 | Failed in all | 289, 700, 209 |
| Cores | 11.1, 10.0, 10.6 | 8.87, 9.69, 8.52 |

Both sides held 25 ms only at 50,000. At 100,000 the typical write is faster, but the median p99 rose from 64 to 147 ms, and the cause was not measured.
A step of 4 s does not show that 150,000 can be sustained. In the older code's second run, 81 writes of unknown outcome were checked only by count.
