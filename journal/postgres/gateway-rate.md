# Sixteen busy members through a gateway

The aim is three times the rate that PostgreSQL alone holds at the loose limits. [Smaller runs](gateways-at-size.md#checkpoints) had blamed the pages that are logged whole after a checkpoint.
This is the first run at full size, and two designs against that cause.

**The aim is not shown to be met.** Neither side held the limits at any rate tried, so there is no ratio. Checkpoints are one cause of two, and mending only them would not have been enough.

## Both sides

`tidewater`, 16 members, 2 million keys, 10fa530, with a synchronous standby and a checkpoint every 30 s. Single steps of 26 s on 32 virtual cores. Compilers had up to four of them, and the host took up to three more
in some seconds. So this was a slow day: 0.5.0's figures are from a faster one. Each run was cut off before its check of the history. Times are p50 / p99 in ms.

| | Rate | Read | Write | Calls that failed | Cores | The database's |
|---|---|---|---|---|---|---|
| PostgreSQL alone | 100,000, and no checkpoint began | 0.7 / 2.7 | 4.9 / 35 | 0 | 17.5 | 10.6 |
| | 140,000 | 0.7 / 3.3 | 6.0 / 229 | 0 | 17.2 | 11.0 |
| | 250,000 | 1.6 / 12 | 766 / failed | 84,000 | 20.6 | 15.5 |
| Through a gateway | 200,000, with cold keys | 0.9 / 145 | 26 / failed | 24,000 | 22.0 | 7.0 |
| | 280,000, next | 0.4 / 20 | 21 / 77 | 0 | 21.1 | 6.2 |
| | 450,000, with cold keys | 2.4 / 2,294 | 153 / failed | 542,000 | 24.4 | 8.1 |
| | 600,000, next | 0.4 / 51 | 38 / failed | 46,000 | 21.8 | 7.0 |

Alone, at 250,000, about 50 of the 64 writing connections waited for row locks. Through the gateway, all failures at 600,000 came in the six seconds after a checkpoint began.

## Where a slow write waits

A throwaway build timed each batch, and `pg_stat_activity` was sampled about 20 times a second. At 600,000 a second, which is 82,000 commits:

| | As a checkpoint begins | 20 s later |
|---|---|---|
| Log, MB a second | 350 | 45 |
| Pages logged whole, a second | 53,000 at most | 900 |
| A commit in the gateway's queue, p50 / p99 | 80 / 152 | 2 / 12 |
| Its call | 52 / 109 | 15 / 36 |
| Its answer, waiting for the gateway's thread | 2 / 14 | 1 / 11 |
| Connections with commits that run or can run; wait for the log; wait for the standby | 3.0; 1.5; 2.6 | 4.3; 0.7; 1.1 |
| A write's p99 in that second | 181, and then failures | 53 to 100 |

So between checkpoints a write already takes three times its limit. A batch of 150 rows spends most of its call on a core or in the queue for one, and a write is often two such trips:
it waits for its key's last commit, or first reads a cold row. The kernel [packs threads onto few cores](../speed/rehearsal.md), so a fifth of the time is idle even then.

In the profile, members' engines have 31% of the machine, PostgreSQL 23%, the load 10% and the gateway 3%. PostgreSQL's largest entry, with 12% of its time, is the look-up of a page in its buffers.
The next four are also first touches of a page or its header. A row costs about 50 µs there, and looks bound by misses in the processor's caches.

**The lab had a fault too.** It gives each server a process session, and PostgreSQL gives one to each of its processes, but all members share the lab's. So together they weigh as much as one connection.
One member's load thread ran for 11 s and waited for a core for 23. In that run the median write took 30 ms at 450,000, and its p99 293, while commits took 8 and 20 at the gateway. The table above is from a lab
that gives each member a session. At 600,000 that took read p99 from 107 ms to 51, in single runs of which the first also touched the machine's memory for the first time.

## Two designs against the logged pages

*The store alone:* a program offers commits of 24-byte patches, skewed as in `tidewater`, with 6,000 reads and 3,000 claims a second, to 2 million rows of 512 B. It had 7 cores of a busy machine, and a disk that others used.
Three alternating runs of 30 s, each with a checkpoint.

| | Commits a second | Log, MB a second | The database's cores | A commit's p99, ms |
|---|---|---|---|---|
| One wide row | 25,000 | 51, 59, 54 | 3.83, 3.78, 3.94 | 31, 14, 64 |
| A narrow row, and the rest of the value in a second table (7403047) | 25,000 | 24, 23, 29 | 3.99, 3.92, 4.05 | 23, 23, 26 |
| One wide row | 35,000 | 52, 60, 60 | 3.91, 3.75, 4.33 | 15, 24, 25 |
| Unlogged rows, and one appended record for each batch | 35,000 | 11, 9, 6 | 3.58, 3.90, 4.02 | 90, 21, 21 |

- **Narrow rows** halve the log, for 3% more CPU. When values are written whole, they took 11% more CPU and a third more log, in one pair of runs. They passed the store's contract test.
  But every row would have to be rewritten to gain, and `leasehold.rows` would no longer hold the value.
- **Appending** was built only as far as its best case, with no folding into logged rows and no recovery, and is not in the history. A real one would replay its records after each crash or promotion before it served.

I expected the second to have a flat tail, since it logs hardly a page. It did not: stalls of the shared disk and cores were as long as those of a checkpoint. So these runs show what each design saves in log, and that
neither saves CPU. They cannot show the gain in p99 on a quiet machine at 100,000 commits a second. Neither is kept, since neither touches the right-hand column above.

`wal_compression` was not run. The binaries from Maven Central have only `pglz`, and the lab's values are random letters.

What did lower the CPU is [fewer calls](gateway-gaps.md). Next to try is a row's `ctid` remembered by the gateway, which would spare the descent of the index.

## Cold keys behind a full link

A cold key's value crosses the database's link twice: once when it is read, and again when it is claimed. In a network namespace, `tc` limited what the primary sends to gateways to 50 Mbit/s, which is about 9,000 values a second.
Three members then started cold at 24,000 calls a second on 400,000 keys, for 30 s. Single runs:

| | Calls that failed | Writes that succeeded, of 108,000 |
|---|---|---|
| No limit | 3 | Nearly all |
| 50 Mbit/s | 279,000 | 3,300 |
| And reads and claims each held to 2 connections and batches of 100 | 202,000 | 22,000 |

Some calls must fail there, but a commit needs hardly any of the link, and still fails. Its answer waits behind the values that other connections have asked for; the last row takes most of that wait away.
From the code, the rest is that a member has one window for all its requests to a gateway, so its commits queue behind its refused reads.

**This is not mended.** The bound undoes [the dividing of bursts](gateway-batches.md#each-change-alone), and is not enough alone. A mend needs a window for commits alone, and a claim that names the version that the member has, so that it gets no value back.
