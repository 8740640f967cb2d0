# The figures of 0.12.0

The code is a5931572. One later change, to the check of retired names in migrations, is not in it. Each comparison took turns on a 32-core AMD EPYC virtual machine with JDK 17, as shipped, with 16 members and two shards of three servers.
Both sides of a pair had the same fresh seed, and each commit ran its own lab. No run used TLS or a fault. Steps last 5 to 10 s, so no rate here is a sustained one.

Each cell lists its runs in order, and times are in ms. *Stolen* is the share of the CPU that other tenants took during that step. A p99 that "failed" means that over 1% of those calls did.

**In its first two minutes, 0.12.0 has longer tails than 0.11.1 under steady load.** After that it is level at 250,000 calls a second, has a longer write p99 at 1,000,000, and is better at 2,000,000.

## `tidewater` beside 0.11.1, in the JVMs' second minute

    ./leasehold lab sweep tidewater --members 16 --keys 2000000 --rate 250000 --warm-up 42 --seconds 10 \
        --rates 250000,500000,1000000,1500000,2000000 --seed 120101    # and 120102, 120103

| Offered a second | Side | Read p50 | Read p99 | Write p50 | Write p99 | Calls that failed | Cores | Stolen, % |
|---|---|---|---|---|---|---|---|---|
| 250,000 | 0.11.1 | 0.214; 0.208; 0.202 | 4.48; 1.61; 1.52 | 2.88; 2.59; 2.45 | 11.3; 5.95; 5.44 | 0; 0; 0 | 18.5; 16.5; 15.3 | 0.2; 0; 0 |
| 250,000 | 0.12.0 | 0.209; 0.214; 0.217 | 2.9; 3.23; 3.57 | 2.77; 2.72; 2.8 | 7.58; 7.87; 7.97 | 0; 0; 0 | 17; 17.2; 17.4 | 0.1; 0; 0.1 |
| 500,000 | 0.11.1 | 0.237; 0.21; 0.204 | 5.57; 2.33; 2.48 | 4.29; 2.65; 2.54 | 18; 7.68; 8.38 | 0; 0; 0 | 22.8; 22.5; 22.1 | 3.8; 0; 0 |
| 500,000 | 0.12.0 | 0.21; 0.216; 0.204 | 4.45; 4.05; 2.98 | 3.12; 3.01; 2.81 | 12; 11.1; 12 | 0; 0; 0 | 23.8; 24.1; 23.2 | 0.1; 0; 0 |
| 1,000,000 | 0.11.1 | 0.238; 0.245; 0.243 | 3.68; 2.48; 3.38 | 4.06; 3.6; 3.33 | 16.8; 10.6; 15 | 0; 0; 0 | 24.1; 24.8; 24.7 | 1.2; 0; 0 |
| 1,000,000 | 0.12.0 | 0.248; 0.243; 0.243 | 4.74; 5.21; 3.98 | 4.19; 4.16; 3.87 | 17.3; 38.9; 15.8 | 0; 0; 0 | 25.7; 25.5; 25.5 | 0.1; 0; 0 |
| 1,500,000 | 0.11.1 | 0.275; 0.279; 0.279 | 5.6; 3.87; 4.77 | 5.21; 4.48; 4.7 | 22; 17.2; 21.1 | 0; 0; 0 | 25.3; 25.9; 25.8 | 0.6; 0; 0 |
| 1,500,000 | 0.12.0 | 0.285; 0.295; 0.285 | 7.36; 12; 6.56 | 5.25; 6.11; 4.99 | 28.7; 95.2; 34 | 0; 0; 0 | 26.6; 26.7; 26 | 0; 0; 0 |
| 2,000,000 | 0.11.1 | 0.377; 0.365; 0.321 | 64.5; 126; 14.3 | 17.8; 10.2; 6.97 | 200; 594; 48.6 | 0; 6,240; 0 | 26.1; 27.8; 27.5 | 2.9; 0.1; 0 |
| 2,000,000 | 0.12.0 | 0.367; 0.369; 0.351 | 72.2; 171; 191 | 12.1; 14.4; 12.5 | 346; 356; 442 | 285; 68; 24,377 | 28; 28.2; 28 | 0.1; 0; 0 |

Each run's 70 million operations were checked, with no violation. No call failed in a warm-up. The share of local reads rose from 70% to 79% on both sides.

**In the two quiet pairs, the new code had the longer read p99 at every rate, and the longer write p99 at every rate up to 1,500,000.** It held the tight limits at no step, where 0.11.1 held them at 250,000.
It held the loose limits up to 1,000,000 in two runs and 500,000 in one, where 0.11.1 held them up to 1,500,000 in all three. The further CPU is the members'.

## The same after 140 s

The steps above fell 42 to 103 s into the load, while members still compile, and while the new code's members rehearse a failure. So we repeated three of them on older JVMs.

    ./leasehold lab sweep tidewater --members 16 --keys 2000000 --rate 250000 --warm-up 140 --seconds 8 \
        --rates 250000,1000000,2000000 --seed 120201    # and 120202, 120203

| Offered a second | Side | Read p50 | Read p99 | Write p50 | Write p99 | Calls that failed | Cores | Stolen, % |
|---|---|---|---|---|---|---|---|---|
| 250,000 | 0.11.1 | 0.261; 0.18 | 4.05; 1.09 | 4.77; 2.29 | 13.6; 4.38 | 0; 0 | 15.3; 12.9 | 14.5; 0 |
| 250,000 | 0.12.0 | 0.182; 0.177 | 1.13; 1.09 | 2.33; 2.16 | 4.51; 4.16 | 0; 0 | 13.1; 12.9 | 0; 0 |
| 1,000,000 | 0.11.1 | 0.423; 0.247 | 8.64; 2.4 | 8.83; 3.55 | 32.5; 9.09 | 0; 0 | 23.5; 24.9 | 10.1; 0.1 |
| 1,000,000 | 0.12.0 | 0.243; 0.229 | 2.91; 2.32 | 3.6; 3.12 | 12.9; 13.1 | 0; 0 | 24.4; 23.8 | 0; 0 |
| 2,000,000 | 0.11.1 | 2.85; 0.707 | failed; 606 | 178; 55.3 | failed; failed | 988,188; 361,735 | 27.1; 28.8 | 6.3; 0 |
| 2,000,000 | 0.12.0 | 0.337; 0.329 | 74.8; 32.4 | 8.51; 8.26 | 140; 137 | 0; 0 | 27; 26.8 | 0; 0 |

These are two pairs, and other tenants disturbed the first run of 0.11.1. No run had a violation, and no call failed in a warm-up.
