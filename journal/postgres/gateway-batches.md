# Where a call through a gateway waits

On 32 cores, 0.4.0 held 300,000 a second through gateways. At 500,000 its write p99 was 118 ms, with the database at 3.8 cores and half the machine idle.
In the fleet shape the median write was 3.4 times PostgreSQL's own, and read p99 2.4 times.

[gateways-at-size.md](gateways-at-size.md) has the later runs at such rates, and changes how a queue is divided. Every figure here is from 8 cores of a busy 32-core machine, with PostgreSQL 18 and a synchronous standby on
a disk that others used. Eight cores have none idle at such rates, so they cannot show a gain in the sustained rate.

## Method

A throwaway build timed each batch, sampled `pg_stat_activity`, and changed its rules every one to three seconds, in rotation. So variants alternated within one run.
*The store alone* is a throwaway program that offers commits, reads and claims to one `PostgresStore` of 400,000 rows. Equal variants differed by up to 10% in CPU,
and their p99s by half. Running two variants side by side, on two databases of one server, proved far sharper: equal ones usually agreed within 1%.

## Where the time goes

`tidewater`, 3 members, 500,000 keys, 150,000 a second, once warm. Medians in ms:

| | In the gateway's queue | The call | Of which |
|---|---|---|---|
| A commit, in a batch of 37 | 0.8 | 3.0 | half the server's CPU, a sixth its own sync, and a quarter the standby |
| A cold read | 0.1 | 0.4 | nearly all the server's CPU |
| A claim | 1.3 | 2.1 | |

The gateway's own thread was a suspect, and is no limit: it took 0.13 cores for 53,000 commits a second. Three things made the tail.

- **Claims come in bursts, and one server process worked through each.** Members take cold keys together, every 50 ms. At 20,000 claims a second that is
  one batch of 1,000 rows, which took 55 ms while other connections stood idle. A write to such a key waits for it.
- **A call holds its connection through two syncs.** At 50,000 commits a second, a short stall of the standby filled all eight. The queue then left as one large batch.
- **The lab's log files ran out.** It made 60 B of them for each operation. Two minutes in, all commits waited 160 ms, with `WalInitWrite` among the waits. It now makes
  200 B, and sets `min_wal_size` as the manual advises. The peer gets the same.

Which of these made the 118 ms is not known.

## Each change alone

The store alone, at 50,000 commits, 25,000 reads and 20,000 claims a second. Claims come in bursts, and the standby is stopped for 30 ms twice a second.
Each figure is the median of 11 to 13 slots of one second, as p50 / p99 in ms. Commits start 1 ms apart in all.

| | Commit | Claim | Read | Cores | Kept |
|---|---|---|---|---|---|
| 8 connections | 20 / 92 | 58 / 85 | 5.3 / 31 | 4.6 | |
| 16 connections (49ae026) | 16 / 48 | 62 / 84 | 4.2 / 15 | 4.9 | Yes |
| And a long queue divided into batches of 100 or more (189988a) | 18 / 50 | 24 / 71 | 4.8 / 30 | 5.1 | Yes |
| And two connections kept for reads, and half from claims (4146d6b) | 23 / 59 | 28 / 65 | 4.2 / 16 | 5.3 | Yes |
| Divided into batches of 48, as first built | 52 / 84 | 40 / 81 | 34 / 58 | 5.5 | No |
| Divided by the connections that are free (5b13f69) | 22 / 80 | 28 / 81 | 5.3 / 47 | 5.1 | No |

Dividing a burst takes cores from the reads and commits, of which this machine had none to spare. The reserve gives the reads their p99 back, and commits pay a little for it.
With evenly spread claims and no stalls, 0.4.1's rules were as fast as any, on 4.0 cores against 4.1 to 4.9.

**End to end, eight cores showed no gain.** With `tidewater` cold, at 80,000 a second on 1.2 million keys, the median second's write p99 was 21 ms under the old rules, 22 with 16
connections and 30 with divided queues. The cores were full, and the keys warmed faster than the variants rotated. In the 150,000 run, dividing took the claims' p50 from 10 ms to 6.

Two more were tried and dropped:

- **Giving the next batch to the connection that worked last** (ab46995), for its warm caches. It seemed to save 4 to 7% of the CPU in rotation. Side by side it saved
  2% at best, and it needed a second rule to keep idle connections alive (26a64f1).
- **Rounds of 5 ms for a member that wants 16 keys or more,** to end the bursts at their source. In the cold run, write p99 was 24 ms against 22, and claims took 12 ms either way.
  It is worth trying again with idle cores.

## The gap between commits

The store alone at the fleet's rates: 14,000 commits, 4,000 reads and 3,000 claims a second. Medians of six slots.

| Gap; batches out at most | A commit's p50, ms | The database's cores |
|---|---|---|
| 1.5 ms; 3 | 4.1 | 2.5 |
| **1 ms; 6** | 3.6 | 2.9 |
| 0.75 ms; 6 (4d9dc87) | 3.4 | 3.2 |

Reads with no gap were no faster, since one call takes as long as their gap.

## Why the fleet shape still misses

A call costs its server process about 1.1 ms on this busy machine, and each row 29 µs more. PostgreSQL alone pays a fraction of that before its sync. So our write is
its write, plus half a gap, plus that CPU, plus two hops: 3.7 ms against 1.6 with 4 members at 24,000 a second, or 2.4 times. A shorter gap buys latency with
calls, and calls are most of the database's CPU. Twice the median and a tenth of the CPU cannot both be had until a call is much cheaper.

I expected to find one costly step in the call. There is none.

| Taken out or changed, side by side | Saves, of a call with 20 rows |
|---|---|
| All of `enter_2`, which holds the checks against lost writes | 18% |
| The lock before the update; `search_path`; the search for lost calls | Under 7% each, which is within the noise of that run |
| That search as one statement, and `make_rows` only when a row is absent | 1% |

Of the rest, the commit and its sync are 17% of the profile, and no function of the server is over 5%. Claims inside the commits' calls would save about an eighth
of the CPU, by these figures, and make the median write slower. That was not built.

Read p99 is a cold read's time for as long as over 1% of reads are cold. That is two hops and 0.4 ms of the server's CPU: 1.3 ms at the median, where PostgreSQL alone takes 0.4.
In the same pair of runs read p99 was 2.8 ms against 1.05. At 96,000 a second, in single runs minutes apart, the median write was 1.7 times the peer's, and read p99 1.8 times.
