# The figures of 0.12.0

The code is a5931572. One later change, to the check of retired names in migrations, is not in it. Each comparison took turns on a 32-core AMD EPYC virtual machine with JDK 17, as shipped unless a section says otherwise, with 16 members and two shards of three servers.
Both sides of a pair had the same fresh seed, and each commit ran its own lab. No run used TLS or a fault. Steps last 5 to 10 s, so no rate here is a sustained one.

Each cell lists its runs in order, and times are in ms. *Stolen* is the share of the CPU that other tenants took during that step. A p99 that "failed" means that over 1% of those calls did.

**In its first two minutes, 0.12.0 has longer tails than 0.11.1 under steady load.** After that it is level at 250,000 calls a second, and its write p99 at 1,000,000 was longer than in 0.11.1's one quiet run. Neither release reliably holds 2,000,000. `market` is much better.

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
| 250,000 | 0.11.1 | 0.261; 0.18; 0.181 | 4.05; 1.09; 1.42 | 4.77; 2.29; 2.51 | 13.6; 4.38; 5.76 | 0; 0; 0 | 15.3; 12.9; 14 | 14.5; 0; 0.4 |
| 250,000 | 0.12.0 | 0.182; 0.177; 0.18 | 1.13; 1.09; 1.09 | 2.33; 2.16; 2.3 | 4.51; 4.16; 4.42 | 0; 0; 0 | 13.1; 12.9; 13 | 0; 0; 0 |
| 1,000,000 | 0.11.1 | 0.423; 0.247; 0.259 | 8.64; 2.4; 5.89 | 8.83; 3.55; 4.13 | 32.5; 9.09; 29.6 | 0; 0; 0 | 23.5; 24.9; 24.5 | 10.1; 0.1; 1 |
| 1,000,000 | 0.12.0 | 0.243; 0.229; 0.244 | 2.91; 2.32; 2.58 | 3.6; 3.12; 3.69 | 12.9; 13.1; 15.7 | 0; 0; 0 | 24.4; 23.8; 24.2 | 0; 0; 0 |
| 2,000,000 | 0.11.1 | 2.85; 0.707; 1.61 | failed; 606; 1,327 | 178; 55.3; 152 | failed; failed; failed | 988,188; 361,735; 756,925 | 27.1; 28.8; 27.9 | 6.3; 0; 1.9 |
| 2,000,000 | 0.12.0 | 0.337; 0.329; 1.15 | 74.8; 32.4; failed | 8.51; 8.26; 156 | 140; 137; failed | 0; 0; 740,757 | 27; 26.8; 29.2 | 0; 0; 0.1 |

Each run's 56 million operations were checked, with no violation, and no call failed in a warm-up. Both sides read 78 to 79% locally up to 1,000,000. The third pair ran half an hour after the others, on another machine of the same kind.

**Only the second run of 0.11.1 was quiet.** Other tenants took 9 to 10% of the CPU over each of the other two, so those flatter the new code. Beside the quiet one, the new code is level at 250,000, and its write p99 at 1,000,000 is 13 to 16 ms against 9.1.
Here the rate doubles at once to 2,000,000. That failed calls in every run of 0.11.1, and in one quiet run of the new code. Age therefore explains the gap at 250,000, but we did not measure whether compiling or the rehearsal causes it.

## With an id on every write, beside PostgreSQL alone

    ./leasehold lab sweep tidewater --members 16 --keys 2000000 --warm-up 40 --seconds 8 --ids 100 \
        --rate 250000 --rates 250000,500000,1000000,1500000 --seed 120401    # and 120402, 120403
    ./leasehold lab sweep tidewater --members 16 --keys 2000000 --warm-up 40 --seconds 8 --backend postgres \
        --rate 150000 --rates 150000,250000,350000 --seed 120401

| Offered a second | Side | Read p50 | Read p99 | Write p50 | Write p99 | Calls that failed | Cores | Stolen, % |
|---|---|---|---|---|---|---|---|---|
| 150,000 | PostgreSQL | 0.667; 0.571; 0.611 | 3.73; 1.2; 1.46 | 1.73; 1.41; 1.61 | 6.69; 2.99; 3.73 | 0; 0; 0 | 18.1; 15.9; 16.9 | 0.3; 0.1; 0.5 |
| 250,000 | PostgreSQL | 0.915; 0.719; 1.07 | 8; 2.19; 5.09 | 3.02; 2.08; 4.99 | 190; 8.13; 1,638 | 0; 0; 262 | 21.4; 19.7; 20.2 | 0.4; 0.1; 3 |
| 250,000 | 0.12.0 | 0.257; 0.234; 0.226 | 4.09; 3.46; 3.58 | 4.08; 4.42; 4.93 | 13.1; 16.9; 18 | 0; 0; 0 | 21.2; 19.1; 17 | 0.3; 0.3; 0 |
| 350,000 | PostgreSQL | 1.55; 1.19; 1.33 | 11.8; 5.86; 7.52 | 48.9; 3.74; 63.5 | failed; failed; failed | 21,122; 10,703; 17,114 | 24.1; 22.7; 22.2 | 0.2; 0; 0.2 |
| 500,000 | 0.12.0 | 0.247; 0.239; 0.234 | 10.3; 6.59; 4.64 | 5.41; 8.51; 5.25 | 48.6; 43.3; 25.2 | 0; 0; 0 | 25.4; 24.9; 24.9 | 0.1; 0.1; 0 |
| 1,000,000 | 0.12.0 | 0.309; 0.289; 0.281 | 53; 41; 23.7 | 19.7; 14.5; 10.4 | 257; 197; 169 | 0; 0; 0 | 27.6; 26.7; 26.9 | 0.1; 0; 0 |
| 1,500,000 | 0.12.0 | 1.32; 0.911; 0.399 | 389; 354; 145 | 210; 137; 84 | failed; failed; 750 | 176,839; 110,021; 3,402 | 29.5; 28.5; 28.3 | 0.1; 0; 0 |

PostgreSQL had no replica, and ran with the lab's default of 5% ids. All six runs were checked and had no violation, and no call failed in a warm-up. The JVMs were in their second minute, and ids were not measured on older ones.

## `market` beside 0.11.1

    ./leasehold lab sweep market --members 16 --keys 100000 --rate 30000 --warm-up 40 --seconds 5 \
        --rates 50000,100000,150000 --seed 120302    # and 120303; the first pair had 120301

| Offered a second | Side | Write p50 | Write p99 | Calls that failed | Cores | Stolen, % |
|---|---|---|---|---|---|---|
| 30,000 | 0.11.1 | 5.92 | 13.8 | 0 | 6.7 | 0 |
| 30,000 | 0.12.0 | 5.54 | 13.1 | 0 | 6.17 | 0 |
| 50,000 | 0.11.1 | 7.1; 6.94; 7.71 | 16.9; 51.7; 22.5 | 0; 0; 0 | 7.62; 7.88; 8.43 | 0; 0; 0 |
| 50,000 | 0.12.0 | 6.43; 6.24; 6.43 | 14; 15.5; 15 | 0; 0; 0 | 7.14; 6.6; 6.81 | 0; 0; 0 |
| 100,000 | 0.11.1 | 1,221; 1,573; 2,146 | 2,015; 2,490; failed | 0; 0; 23,590 | 7.57; 7.64; 7.98 | 0; 0; 0 |
| 100,000 | 0.12.0 | 12.4; 9.86; 8.32 | 99.3; 64; 21.4 | 0; 0; 0 | 9.23; 8.73; 7.92 | 0; 0.1; 0 |
| 150,000 | 0.11.1 | failed; failed; failed | failed; failed; failed | 502,427; 522,851; 565,670 | 8.75; 9.87; 9.62 | 0; 0; 0 |
| 150,000 | 0.12.0 | 524; 438; 43 | failed; failed; 274 | 22,848; 17,434; 0 | 9.78; 10.7; 8.56 | 0.1; 0.1; 0 |
| 200,000 | 0.11.1 | failed | failed | 919,372 | 10.8 | 0 |
| 200,000 | 0.12.0 | 934 | failed | 186,127 | 9.24 | 0 |

Only the first pair had the steps at 30,000 and 200,000, and it ran on another machine of the same kind. **Our time limit stopped the check of both of its runs.** The other four had no violation; in 0.11.1's last, 332 writes of unknown outcome were checked only by count. No call failed in a warm-up.

## Beside the first version, 6efbdbb

    ./leasehold lab sweep tidewater --tuned --members 16 --keys 500000 --rate 500000 --warm-up 40 --seconds 5 \
        --rates 500000,1000000 --seed 120501    # and 120502, 120503

**These are not as shipped,** since the first version's lab runs only what is now `--tuned`. That lab has no `--rates`, so we changed its sweep to run these two steps in place of its search. Its arrivals are even, and the new lab's are Poisson.

| Offered a second | Side | Read p99 | Write p50 | Write p99 | Cores | Stolen, % |
|---|---|---|---|---|---|---|
| 500,000 | First | 1.81; 1.23; 1.2 | Not kept; 3.07; 3.01 | 9.66; 7.78; 7.04 | 17.9; 16.4; 16.6 | 1.8; 0.1; 0 |
| 500,000 | 0.12.0 | 1.08; 1.07; 1.16 | 2.14; 2.21; 2.33 | 6.05; 5.63; 6.21 | 19.1; 20.2; 20 | 0.1; 0; 0.1 |
| 1,000,000 | First | 5.44; 2.81; 2.61 | Not kept; 4.83; 4.83 | 23.6; 13.2; 13.3 | 23; 22.8; 22.8 | 3.5; 0.3; 0.1 |
| 1,000,000 | 0.12.0 | 3.09; 2.64; 2.91 | 3.31; 3.17; 3.29 | 10.9; 11.5; 14.7 | 25; 24.4; 24.6 | 0.1; 0; 0.1 |

No measured call failed. Our time limit stopped the check of both runs of the first pair, and the other four had no violation.
In the quiet pairs the typical write is a quarter to a third faster, **for 22% more CPU at 500,000 and 7% more at 1,000,000.** The p99s at 1,000,000 are level.

## The targets

| Target | Measured | |
|---|---|---|
| `market` at 300,000 within 25 ms | 50,000 in all three runs, and 100,000 in one | Missed |
| `tidewater` at 1,500,000 within the tight limits, with ids | No step held them, and calls failed at 1,500,000 | Missed |
| `tidewater`'s write p99 of 15 ms at 2,000,000 | 137 ms at best | Missed |

The time ran out before `hotbank`, `market-flat`, `market` with ids, the fleet shape, the queries and CPU of indexes, and the board beside Valkey at equal size. None of those has a figure of this code here.
