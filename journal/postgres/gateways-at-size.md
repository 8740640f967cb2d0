# Gateways at size

The aim was three times the rate of PostgreSQL alone, which on 32 cores is about 750,000 calls a second: 100,000 commits, with some 35,000 reads and 18,000 claims while keys warm.
[gateway-batches.md](gateway-batches.md) had changed the batches without a run at that size.

**The aim is not shown to be met.** No machine here had over 8 cores. Between checkpoints the store does carry that load, with a p99 of 8 ms. When one begins, it does not.
[gateway-rate.md](gateway-rate.md) has the later runs on 32 cores, and [gateway-gaps.md](gateway-gaps.md) lengthens the gaps.

## Method

PostgreSQL 18.6 from conda-forge, with a synchronous standby, on virtual machines of 8 cores. They differed by up to two times, and one machine did from minute to minute.
So variants took turns every 1 to 4 s within one run, in a throwaway build that timed each batch.

- *Apart:* the primary, the standby, the gateways and the members each had their own machines, 2 to 4 ms from each other through tunnels. The gateway's tunnel was the limit, at about 150,000 requests a second.
- *The store alone:* a program that offers commits, reads and claims to one `PostgresStore` of 2 million rows, with both servers on its machine.
- *One call:* the procedures' variants called in turn on a busy machine, and their server processes' CPU. Taking turns keeps the caches cold, so these figures are high.

## The roofline

| | A call, µs | Each row, µs |
|---|---|---|
| A procedure with the commit's arguments that does nothing | 270 | 1 |
| And logs one record, and waits for the standby | 600 | 1 |
| And is a plain `UPDATE` by key, with no other check | 930 | 16 |
| `commit_2` of 0.4.1 | 1,600 | 22 |

So a core updates 60,000 rows a second at best, and 100,000 commits in 1,000 calls need 2.5 cores however the procedure is written. A call needs two syncs in a row.
Of the updates after a key's first, 97% stay on their page, so the fill factor has nothing to give. The log takes 28 MB a second for 70,000 commits and 12,000 claims.

But after a checkpoint begins, each page is logged whole at its first change: about 6 kB, and 1.3 GB for the table. At 50,000 commits a second most of that falls in the first few seconds,
on two servers, whose disk took 800 MB a second.

## A queue that was divided among busy connections

Apart, `tidewater` from 16 members at 450,000 a second. A commit waited 24 ms in the gateway's queue, which is as long as its call took. The database had 3 idle cores.

A queue was divided among all 15 connections that commits may use, in batches of 100 or more. Once all were busy, the rate needed batches of 150, and those came only from a queue of 2,250.
So the queue stood, and was always one call long. Medians of 12 seconds each, in ms:

| A batch's share of the queue | In the queue, p50 / p99 | The call, p50 / p99 | Kept |
|---|---|---|---|
| By all connections | 24 / 51 | 22 / 43 | No |
| By the free ones | 2.3 / 26 | 25 / 70 | No |
| **By the free ones, up to 300 rows** (152a55b) | 1.8 / 11 | 16 / 38 | Yes |

The second had lost before (5b13f69), on a machine with no idle core. It gives a whole burst to the last free connection, which the bound of 300 prevents.

## Reads and claims that waited for the batch before

Only commits overlapped. With the database 3 ms away, a read waited for the call before it and then made its own. Apart, in the fleet shape, medians of 14 to 16 seconds:

| | A read's wait, ms | A claim's | The primary's cores |
|---|---|---|---|
| Only commits overlap | 3.0 | 7.1 | 2.0 |
| Reads too | 0.6 | 7.5 | 2.3 |
| **And claims** (a1099e0) | 0.7 | 3.0 | 2.7 |
| Reads overlap, with a gap of 0.15 ms for 0.4 | 0.6 | 7.1 | 2.3 |

Claims were included since a write can wait for one, and look-ups of receipts share their lane. It is the closest of these decisions.

**On one machine neither change matters,** since connections are then free and calls are shorter than their gaps. The store alone, medians of 8 to 10 seconds, p50 / p99 in ms:

| | 100,000 commits a second | Cores | 14,000 | Cores |
|---|---|---|---|---|
| Before both | 3.7 / 7.5 | 4.5 | 2.9 / 4.6 | 2.4 |
| **With both** | 3.8 / 8.3 | 4.3 | 2.8 / 4.7 | 2.3 |
| And batches of 200 or more, for 100 | 4.6 / 10 | 4.0 | 2.8 / 4.6 | 2.3 |
| And every gap doubled | 3.5 / 7.0 | 4.3 | 3.8 / 6.1 | 1.9 |

Three slower machines agreed, but for more noise. Doubled gaps save a fifth of the database's CPU in the fleet shape, and add 1 ms to a write. The median write is further from its target, so they stay.

## Cheaper calls

One call, in µs. Each group ran side by side.

| | 10 rows | 100 rows | Kept |
|---|---|---|---|
| A commit, as in 0.4.1 | 1,361 | 3,806 | |
| **Arrays unnested in a select list** (5d3ff29) | 1,274 | 3,417 | Yes |
| And one `UPDATE`, which is rolled back and run after locks if it misses a row (5044fa2) | 1,230 | 3,205 | No |
| Claims, in a loop | 1,839 | 4,425 | |
| **Claims, in one statement** (3576679) | 1,689 | 3,915 | Yes |
| Reads | 366 | 1,535 | |
| Reads, unnested in a select list | 355 | 1,510 | No |

The single `UPDATE` runs a batch twice if one commit does not fit. That was hardly any batch of a calm run, but up to a quarter of them under overload, which is the worst time to pay it.

The binaries that the lab takes from Maven Central are built with `-Os`, and a profile shows small functions that were not inlined. I took that for the cause of the costly call.
A build with `-O2` was only 1 to 6% cheaper, in a run some minutes later.

## Checkpoints

The store alone, with log files to spare. A commit's p99 by second, in ms, each rate on another machine:

| Commits a second | The four seconds before | From the checkpoint's start |
|---|---|---|
| 15,000 | 6 to 7 | 9, 6, 7, 7 |
| 30,000 | 13 to 23 | 33, 29, 21, 17 |
| 50,000 | 17 to 31 | 148, 142, 53, 31 |
| 100,000, on full cores | 42 to 168 | 507, 481, 325, 232 |

With a checkpoint each minute, those seconds are over 1% of all writes, and so they are the p99. PostgreSQL alone logs the same pages, so the disk bounds both sides at about the same rate of writes.

| Option | Verdict |
|---|---|
| `wal_compression` | Not run. The lab's values are random, so it would show little |
| Hold claims back meanwhile | Not built. They are a seventh of the rows that change |
| Keep epochs, versions and patches in a narrow table, and rewrite the value rarely | Not built. It would log under a third of the pages, and is the next thing to try. It needs a new format, and 0.4.x could not run beside it |
| **Make checkpoints rare** | The manual says so |

Stalls of 120 ms every second or so were the lab's again: it made log files for the operations, and none for those pages (94ab21f).

## End to end

[The manual](gateway-figures.md) has the figures. With 4 members on 8 cores, gateways held 0.25 to 1.0 times the rate of PostgreSQL alone. Both sides then use about 6 cores, and four clients rarely wait for
each other's rows. A sweep also stays below the first rate that fails, which through gateways is often a rate at which keys are still cold. On another machine one held 222,000 a second, against 233,000 on a second one.
Six fixed rates in rising order did not change the picture: on two machines, `tidewater` through gateways had a write p99 of 25 to 38 ms at most rates from 60,000 to 210,000.

The fleet shape on one machine of 8 cores, with 32 members, filled the cores on both sides and showed nothing. Apart, PostgreSQL alone could not carry it at all, so no ratio of CPU or of write times can be given.

One overload is not mended. Apart, from cold at 450,000 a second and more, reads waited 150 ms in the gateway behind its full tunnel, and members failed writes for over 10 s until the keys were warm.

## The fleet shape on 32 cores

Three alternating pairs on a quiet machine (eb85ca0), as ratios to PostgreSQL alone with the same standby. [The manual](gateway-figures.md) has the figures.

| | Aim | Measured |
|---|---|---|
| The database's CPU | 0.25 | 0.24, 0.23, 0.23 |
| All CPU | 0.7 | **0.78, 0.78, 0.80** |
| Read p99 | 1 | 0.71, 0.67, 0.59 |
| Median write | 2 | 1.43, 1.49, 1.38 |

The CPU is missed in the members, which take 13 to 14 of the 19 cores, [as on the bundled store](../speed/short-path.md#the-fleet-shape-on-32-cores). The gateways take 1.2. Sixteen busy members were not run on this machine.
