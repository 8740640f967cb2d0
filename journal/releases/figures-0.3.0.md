# The figures of 0.3.0

These were the manual's figures for 0.3.0. All were measured with what is now `--tuned`, and with evenly spaced arrivals, so none
describes what a user got. [The baseline](../speed/baseline.md) has 0.3.0 as shipped.

## Performance

On `tidewater`, by machine and by hour, Leasehold held **1,050,000 to 1,500,000 operations a second at the tight limits** (read p99 2 ms, write p99 10 ms), and
**1,950,000 to 2,500,000 at the loose limits** (25 ms for both). For 400 and 1,000 members, see [large fleets](figures-from-the-manual.md).

| Against the best peer, side by side | Measured | Target | Goal |
|---|---|---|---|
| Tight limits, PostgreSQL alone | 3 to 4.3 times | 3 | 5, missed |
| Loose limits, Valkey | 3.3 to over 5 times; about 2.6 if only its replicas sync | 4, not held every time | 8, missed |
| CPU at 300,000 a second, Valkey | 1.1 to 1.3 times | 0.8, missed | 0.5 |

### How it was measured

- Two 32-core AMD EPYC virtual machines, A and B, each with 125 GiB, one virtual disk and OpenJDK 17. Members, servers and load share
  the machine, and all six store replicas its disk. The peers were PostgreSQL 18 and Valkey 9.1.
- 16 members and 2 million keys unless stated; 2 shards of 3 replicas, with every write synced on a majority.
  [The lab](../../docs/internals/lab.md) defines the workloads, the figures and the JVMs' options, and [the journal](../speed/peers.md) the peers' set-ups.
- Every rate is a step of 30 s, chosen and not searched. The checker found no violation in any run. Times are p99s in milliseconds, for reads / writes.
- The runs are of 0.3.0, most of them a few commits before its last, which changed eviction and `getAll`.
- **The hosts have other tenants.** The same work can take 1.7 times the CPU an hour later, so only neighbouring runs compare.
- The lab completes futures on the engine's thread, with `callbackExecutor(Runnable::run)`, except where `--callback-pool` is named.

### `tidewater`

    ./leasehold lab sweep tidewater --members 16 --keys 2000000 --rate 1500000 --warm-up 36 --rates 300000,1200000,1500000,2500000

Machine A ran four rounds of Leasehold, then `--backend postgres`, then `--backend valkey`. **Bold** held the tight limits, and *italic* missed the loose ones.
Leasehold had no error, and 80% of its reads were local.

| Backend | Offered | Round 1 | Round 2 | Round 3 | Round 4 | Cores |
|---|---|---|---|---|---|---|
| Leasehold | 300,000 | **1.1 / 4.2** | **1.2 / 5.2** | **1.1 / 4.6** | **1.2 / 5.4** | 10.5, 12.3, 10.6, 12.7 |
| | 1,200,000 | | | **1.5 / 6.6** | 2.2 / 8.8 | 19 to 22 |
| | 1,500,000 | **1.8 / 7.3** | 2.4 / 9.8 | **1.98 / 8.0** | 2.5 / 9.9 | 21 to 23 |
| | 1,750,000 | | 3.1 / 12 | | | 24 |
| | 2,000,000 | 2.3 / 9.3 | | | | 23 |
| | 2,500,000 | | 4.9 / 18 | 5.2 / 20 | *8.2 / 30* | 25 to 26 |
| | 3,000,000 | *9.7 / 56* | | | | 26 |
| PostgreSQL | 300,000 | | | **1.6 / 3.7** | 3.1 / 13 | 20 |
| | 350,000 | | 2.2 / 9.2 | **1.8 / 5.7** | 2.5 / 18 | 21 |
| | 400,000 | *2.2 / 43* | *2.4 / 51* | | | 21 |
| Valkey | 300,000 | 7.5 / 17 | 6.3 / 14 | 8.8 / 20 | 9.2 / 20 | 9.7, 9.3, 10.0, 10.1 |
| | 500,000 | | | *12 / 27* | *13 / 29* | 10 |
| | 600,000 or 620,000 | | 11 / 24 | *13 / 28* | *15 / 32* | 9 to 10 |
| | 750,000 or 900,000 | *15 / 33* | *15 / 32* | | | 9 |

In the two steps that held 1,500,000, the p99.9 was at most 3.5 / 12 and the worst 5 s had 2.2 / 8.5. In the two that held 2,500,000, those were 17 / 51 and 6.9 / 26.
Members and their load use about three quarters of the CPU. At 300,000 most of it is [wake-ups](../speed/wake-ups.md#what-is-left).

![p99 latency against load](../speed/latency.png)

`./leasehold lab plot` drew round 3.

Machine B ran this release and 0.2.0 alternately, three times each, and then the peers.

| Backend | Held | Missed |
|---|---|---|
| Leasehold, tight | 1,050,000 in all three: 1.98 / 8.7, 1.98 / 8.4, 1.94 / 8.5 | 1,500,000 |
| Leasehold, loose | 1,950,000 in all three: 4.5 / 18, 4.0 / 15, 4.3 / 16 | 1,500,000 once, as a run's first step: 6.8 / 161 |
| 0.2.0, loose | 900,000 once: 5.4 / 22 | 900,000 twice, and 1,500,000 every time, with up to 2.7% errors |
| PostgreSQL, tight | 300,000: 1.8 / 6.1 | 350,000: 2.2 / 38 |
| Valkey, loose | 300,000: 7.9 / 17 | 480,000: 13 / 27 |

`valkey-replicas` syncs only its two replicas, and stops writing if either is away. It held the loose limits at 950,000 on an earlier day, and missed them at 1,000,000 on A.
`hazelcast` held 32,000, also earlier; its limit is not known.

#### Other values

The lab's writes change 24 bytes of a value, and only [those are sent](../../docs/store.md). One run each on A:

| Option | Offered | p99 | Written to disk |
|---|---|---|---|
| `--values scrambled`: every byte changes | 600,000 | 1.7 / 7.0 | 346 MB/s |
| `--values json --callback-pool`, while the host withheld a tenth of the CPU | 700,000 | 14 / 37 | 74 MB/s |

When every byte changes, six replicas on one disk [stall writes](../store/patches.md#what-it-does-not-help) from about 900,000 a second. Give each replica a disk of its own.

### Other work

    ./leasehold lab sweep roaming --members 16 --keys 2000000 --rate 900000 --rates 900000,1200000

Single runs on A at the loose limits, with the peer straight afterwards.

| Work | Held | Missed | Peer | Target |
|---|---|---|---|---|
| `roaming` | 1,200,000 (6.4 / 21) | | Valkey missed 450,000 (15 / 30) | Twice the peer: held |
| `trades` | 600,000 (5.5 / 12) | 700,000 and 1,000,000 in a slower spell (19 / 230 with 30 errors; 17 / 47) | PostgreSQL held 170,000, and collapsed at 200,000 in that spell. Valkey's transfers are not atomic | Twice the peer: held |
| `unsticky` | 1,000,000 (6.7 / 16) | 700,000, the first step (21 / 42) | Valkey held 250,000, and missed 350,000 | The peer's rate: held |
| `hotkey`, 20,000 keys | 120,000 (writes 11) | 200,000, with 7% errors | | 50,000: held |
| `hotbank`, 200,000 keys | 50,000 (writes 20) | | | 10,000: held |
| `pingpong`, 50 members, `--warm-up 51` | 300,000 (14 / 22) | | | 300,000: held. The hottest key did not move |

A run's first step is often its worst, since the compilers have not finished. On a third machine, whose host withheld up to a third of its CPU, only `unsticky` held a rate (800,000):
`roaming` missed 700,000, `trades` 600,000, `hotkey` 150,000 and `hotbank` 25,000. The peers held none of theirs there.

### A read at the owner

    ./leasehold lab read --threads 16

| Threads; five forks each | A read, ns | A `ConcurrentHashMap` look-up and the clock reads, ns | Ratio; the target is 1.25 |
|---|---|---|---|
| 1, on A | 141 ± 43 | 136 ± 25 | 1.04, with wide errors |
| 16, on A | 115 ± 7 | 90 ± 4 | 1.27 |
| 16, on the third machine | 140 ± 6 | 125 ± 14 | 1.12 |

Neither allocates.

### Each call, one at a time

    ./leasehold cluster up &
    ./leasehold lab calls

Median milliseconds of the blocking form, with JSON records, at the owner / elsewhere, in one run on A, beside a build on two cores. The command also times the
other calls, the asynchronous forms and plain bytes. Its writes store the same value again, so the store is sent next to nothing.

| Call | 16 B | 512 B | 64 KiB | 4 MiB |
|---|---|---|---|---|
| `get` | 0.0001 / 0.16 | 0.0001 / 0.19 | 0.0001 / 0.37 | 0.004 / 18 |
| `put` | 1.3 / 1.8 | 1.3 / 1.9 | 1.8 / 3.4 | 31 / 58 |
| `update` | 1.4 / 1.6 | 1.2 / 2.0 | 1.6 / 2.9 | 25 / 62 |
| `apply` | 1.3 / 1.4 | 1.4 / 2.0 | 1.7 / 2.2 | 23 / 110 |
| `transact` of two | 1.3 / 1.5 | 1.2 / 1.6 | 2.0 / 2.4 | 43 / 221 |

On a quiet host the writes of 512 B took 0.55 ms at the owner. While an owner rewrote 4 MiB of JSON without a pause, small forwarded reads had a p99 of 1.7 ms,
and small writes 5.3 ms. A large change holds up its shard's log for longer, and small writes with it.

For the memory that a key takes, see [large fleets](figures-from-the-manual.md).

## Large fleets

Unless a section says otherwise, these are single runs of 0.3.0 with [`lab host` and `lab merge`](../../docs/internals/lab.md) on 8-core virtual machines
(AMD EPYC, 32 GiB, JDK 17), with three replicas of each shard and plaintext. Servers ran on Shenandoah with 2 GiB of pre-touched heap.

The machines' speeds differed by up to two times, and changed within the hour. The network is **tunnelled**: an idle round trip takes 1 to 3 ms, and each
machine's packets pass through one thread. A forwarded write is three round trips. The clocks were set before each run and measured after it.

### 400 members, 2 million keys, 300,000 a second

Members ran on 25 machines, 20 shards on 10, and the coordinator (4 partitions) on 3. The keys loaded in 11 s, against a goal of 20.

    ./leasehold lab host tidewater --members 400 --keys 2000000 --rate 300000 --warm-up 60 --seconds 600 \
        --steady 350 --victims 1,1,1,40,40,1 \
        --faults kill-owner,pause-owner,kill-host,kill-owner,pause-owner,rolling-restart ...

The checker found no violation in 197 million operations, with 35 ms allowed for clocks that differed by 34. No member
expired falsely in the ten minutes. Each renewed twice a second, and the members used 69 cores.

| | Errors | Longest read, write | Other keys' read, write p99 | Orphaned keys | All writable after | Claims each |
|---|---|---|---|---|---|---|
| Goal | | 250 ms, 3 s | 10, 25 ms; twice steady in a fault | | 3.3 s | 1.05 |
| Steady, 350 s | 0 | 583, 848 ms | 11, 33 ms | | | |
| 1 owner killed | 0 | 314, 2,733 ms | 10, 28 ms | 4,998 | 2.79 s | 1.00 |
| 1 owner paused | 0 | 153, 2,462 ms | 9.3, 26 ms | 4,976 | 2.68 s | 1.00 |
| All 16 members of a machine killed | 4 | 648, 2,960 ms | 21, 81 ms | 79,970 | 3.20 s | 1.00 |
| 40 owners killed | 1,317 | 1,005, 3,072 ms | 61, 245 ms | 199,483 | 3.47 s | 0.94 |
| 40 owners paused | 4,086 | 809, 3,075 ms | 48, 147 ms | 200,226 | 3.53 s | 0.98 |
| All restarted, 25 every 7 s | 202 | 2,089, 3,199 ms | 73, 124 ms | | | |
| **With the members on 50 machines,** and 5 coordinators | | | | | | |
| Steady, 30 s | 0 | 88, 146 ms | 10, 33 ms | | | |
| 40 owners killed | 1,101 | 542, 2,999 ms | 17, 95 ms | 199,941 | 3.46 s | 1.00 |
| 40 owners paused | 2,398 | 404, 3,004 ms | 23, 99 ms | 200,001 | 3.39 s | 1.00 |
| All restarted, 25 every 7 s | 0 | 313, 458 ms | 38, 60 ms | | | |

One owner or one machine is replaced in time. These goals are missed:

- **The steady p99s.** They follow the machines' hosts. On the same machines, 20 minutes before, 20 steady seconds gave 8.6 and 21 ms. Half an hour after,
  this same list of faults gave 24 and 88 ms when steady, 9.7 s for 40 kills and 8 errors in the restart, again with no violation. The hosts were by then stealing up to 20% of the servers' time.
  The first run's servers also had `-XX:PerMethodTrapLimit=0`, which [adds pauses](../speed/jvm.md).
- **Forty owners at once.** Their leases end between 2.5 and 3.0 s, and each of 200,000 keys then needs a grant, a claim and a commit. That fills the
  members' machines and the directory's threads. The errors are writes that reached their deadline.
- **A rolling restart** should give no error and no wait over 100 ms. With 16 members to a machine, the new JVMs' compilers fill it, and the slowest fell
  behind the 7 s. The 202 errors came in two bursts, each when the hottest key (4,000 calls a second) had just gone to a member on the slowest machine.
  With a core for each member there was no error.

A wait is counted from when the call was due, so it includes the lab's own lateness. The killed machine's kernel still reset
connections; a machine that falls silent is closer to the paused rows.

### 1,000 members, 10 million keys, 1,000,000 a second

Members ran on 50 machines, 11 shards on 11, and the coordinator on 5. The keys loaded in 43 s.

    ./leasehold lab host tidewater --members 1000 --keys 10000000 --rate 1000000 --warm-up 100 --seconds 30 ...

| Achieved | Errors | Read p50, p99 | Write p50, p99 | False expiries | Members' cores |
|---|---|---|---|---|---|
| 1,000,000/s | 1 | 0.18, 36 ms | 25, 97 ms | 0 | 147 |

The checker found no violation in 107 million operations, with 15 ms allowed for clocks that differed by 9. The rate is carried,
but the p99 goals of 10 and 25 ms are missed. The tunnels' threads were 55 to 75% busy on members' and shards' machines alike, and on most of them the members' engines
waited longer for a core than they ran. The one error was not traced.

With more than 16 members on a machine the lab uses only the quick compiler. This run turned the optimizing one back on, with
`--member-jvm=-XX:TieredStopAtLevel=4`, `-XX:CICompilerCount=2`, a pre-touched heap and the inlining limits in `JvmOptions`.

### What a key costs

| | Goal | Measured |
|---|---|---|
| An owned key, beyond the bytes of its name and value | 200 B | **243 B.** Of those, 58 are the headers of its name's string and of the two arrays. A decoded value that is shared comes on top |
| A key in each replica of the directory | 100 B | 62 B at 2 million keys, and 79 B at 1 million |
| The idle coordinator's CPU with 2 million keys, against 20,000 | within 10% | 0.246 against 0.244 cores; on two other machines 0.182 against 0.191, and 0.267 against 0.348 |

Memory is the growth of the live heap as one member puts values of 512 B under names like `player-1234567`. The CPU is that of all three replicas, from
`./leasehold lab coordinator --members 400 --keys N --directories 4 --idle-seconds 75`.

### More shards

Each store machine led one shard and followed two. Each shard had four members, on two more machines, that offered 500,000 writes a second, more than it
could take. The writes are small [patches](../../docs/store.md). This is the run on 6 shards; a run on 3 has half the members, keys and rate.

    ./leasehold lab host saves --members 24 --keys 1200000 --rate 3000000 --warm-up 20 --seconds 30 ...

| Durable writes a second | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| 3 shards on the first 3 machines | 832,000 | 851,000 | 871,000 |
| 3 shards on the other 3 | 791,000 | 749,000 | 794,000 |
| 6 shards on all 6 | 1,538,000 | 1,549,000 | 1,665,000 |
| Times the mean of the halves; the goal is 1.8 | **1.89** | **1.94** | **2.00** |
| Times the faster half | 1.85 | 1.82 | 1.91 |

The checker found no violation in the nine runs' 440 million operations, with 20 ms allowed for clocks that differed by 4.

### Power loss

The three machines of the coordinator and 3 shards lost power within two seconds of each other, which dropped their unsynced writes.
That was done twice while 8 members ran `trades` at 20,000 a second. The members went on by themselves, and at the end every key was read
back from the store. There was no violation, and so no lost write, in 3,166,689 operations.

### Overload

A member limits how many reads, and how many writes, are under way. Further calls wait in order, and end as not applied after half of their timeout.
While 2,048 are waiting, new ones are refused at once.

| What is short | The limit |
|---|---|
| Nothing | There is none but `maxInFlight` |
| Anything: even its quickest calls have taken over 250 ms, for 300 ms | As many as end in 100 ms, and at least 1,024 |
| Its own CPU: calls have reached the engine over 100 ms late, for 3 s | Halved twice a second, down to 4, while that lasts or most calls time out. Calls on keys that it already owns are exempt |

A member also sends fewer calls at a time, down to 16, to a shard or partition that answers "busy" or has a new leader. A shard's leader answers 256 direct
reads a turn and has at most 2,048 claims in its log, so other keys' commits pass a takeover. It turns away a claim that has waited 2 s.

    ./leasehold lab run tidewater --members 250 --keys 500000 --rate 25000 --warm-up 20 --seconds 250 --steady 15 --faults kill-all

That run fills one 8-core machine even when it is warm, and **it recovers slowly**. On 13 machines, a median of 39% of the writes succeeded 40 to 60 s after the restart, and 49%
after 100 to 120 s. Between 18 and 148 leases were lost in a run. The members' cold code needs more CPU than there is.

### The next bottleneck

On the way to 20 million keys and 3 million operations a second, it is **the directory**. A member's first call on
another's key is a look-up. There are at most four partitions. At 1,000 members each led on a machine of its own, where its thread was
already 40 to 50% busy, and the tunnel's 55 to 65%.

Next is the hottest key, which by its Zipf curve has 1.35% of `tidewater`'s calls: 40,000 a second at that rate, for one owner's one thread.

### On one machine

One 32-core virtual machine, with 2 million keys. With hundreds of JVMs every wake-up finds cold caches, and
an operation costs about 270 µs of CPU, so the machine is full near 100,000 a second. The goal of 300,000 a second for 400
members, at p99s of 5 and 20 ms, is missed.

| `./leasehold lab run tidewater --keys 2000000 ...` | Result |
|---|---|
| `--members 400 --rate 50000` | Read / write p99 5.1 / 29 ms, on 23 cores |
| `--members 400 --rate 100000`, two runs | 92 / 144 and 194 / 424 ms, on 27 cores, with no error and no violation. The keys loaded in 21 s, against a goal of 20 |
| `--members 1000 --rate 100000 --faults mixed --seconds 120` | No violation in 20 million operations, no false expiry, and every key served at the end. The machine was overloaded throughout, and 8% of the calls failed. A cut-off member's keys took 20 s to be writable. The run ended before `mixed` had come to `kill-all` |

Give each member a share of a core, not a thirtieth, or bring a whole fleet back in steps.

## The policies compared

    ./leasehold lab sweep pingpong --members 4 --keys 500000 --warm-up 60 --limits loose --rate 250000 --policy never-move

Sustained thousands of operations a second at [the loose limits](../../docs/internals/lab.md), on 0.3.0. The policies took turns on each of two 8-core virtual machines,
with `/dev/shm` large enough for the records (28 GiB at that rate). `unsticky` and `always-move` started lower. A dash held no rate, and counts as the lowest.

| Workload | `adaptive` | `never-move` | `always-move` | Ratio of medians; goal 90% |
|---|---|---|---|---|
| `pingpong` | 661, 187, 237; 488, 411, 448 | 532, 689, 237; 554, 468, 430 | 7.6 | **86%, a miss** |
| `roaming` | 302, 325, 297; 319, 349, – | 290, 307, 295; 378, 302, 363 | – | 102% |
| `unsticky` | 222, 223, 254; 243, 253, 242 | 242, 197, 242; 233, 302, 266 | 6.2 | 100% |

**The ratios are rough**: on one machine, both policies' `pingpong` rates fell by two thirds midway.

On `pingpong` and `unsticky` the default moves under 7 keys a second, and forwards as `never-move` does: 46% and 76% of calls.
On `roaming` it forwards 39% against 76%, for one move in 100 operations.

With 50 members on every shared key, always moving collapses. Ranges over three machines:

    ./leasehold lab run pingpong --members 50 --keys 100000 --rate 20000 --seconds 30 --policy always-move

| Policy | Moves a second | Of the hottest key | Errors | Read p99, ms | Write p99, ms |
|---|---|---|---|---|---|
| `adaptive` | 0.4–0.5 | 0 | 0 | 15–96 | 36–199 |
| `always-move` | 2,528–5,799 | 1.5–9.2 | 16,158–19,686 | 155–852 | failed |
