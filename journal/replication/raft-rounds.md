# What a round of replication costs

## The problem

In 0.3.0 a round cost about 1 ms of CPU, so rounds were held 1.5 ms apart, and that was most of a write. JRaft gives each
stage a thread. A leader woke one to append, one to send, one to sync, one to apply, and the role; a follower woke one to
sync, and its Raft thread again to answer.

Every figure here comes from virtual machines whose host was overloaded. Latencies of single runs moved by a factor of two
or more, so only alternated runs compare. Context switches were steadier than CPU.

## Which library

| Option | Verdict |
|---|---|
| MicroRaft, driven from the role's thread, and so under simulation | Not built. A 0.3.0 group must upgrade one replica at a time, so it would have to speak JRaft's messages and copy snapshots as JRaft's files. That translation is a second Raft. Its terms are `int`s, too, and ours [are not](lost-majority.md). |
| A class of ours on the class path in place of JRaft's `DisruptorBuilder` | No reflection, but it depends on the order of the jars. |
| JRaft's applying stage on the role's thread | Removes the backlog's semaphore. But a replay of 256 MiB is one event, and the role would take no turn for seconds. |
| **JRaft's handlers, on queues that any thread works off** | Chosen. `Stage` takes over three private queues after `init`. The consensus code, the messages and the files are unchanged. |

The profile below says that a change of library could not have gained much more: two thirds of a follower's round are now system calls.

## Where the syncs run

`lab sweep tidewater`, 8 members, 96,000 calls a second, 2 shards, 32 cores. The settings were switched in running servers,
every 3 s, twice each. Cells are the six store servers' cores without their compilers, and the median write in ms. The two
columns are the two calmest of six runs; in the others the host withheld a quarter of the CPU or more. Run 1 was on G1, and run 2 on ZGC.

| Syncs | Least gap between rounds | Run 1 | Run 2 |
|---|---|---|---|
| All in the background, an entry for each turn: nearly 0.3.0 | 1.5 ms | 1.99, 4.9 | 1.94, 2.8 |
| The same, one entry for each round | none | 2.55, 2.3 | 2.58, 2.7 |
| Followers on their Raft thread, the leader in the background | none | 2.28, 2.3 | 2.34, 2.8 |
| The same | 0.8 ms | 2.11, 2.6 | 2.35, 2.4 |
| The same | 1.2 ms | 1.86, 2.7 | 1.75, 2.3 |
| The leader too on its Raft thread | 0.8 ms | 2.00, 2.4 | 1.95, 1.9 |
| The leader only every 5 ms, so that both followers must answer | 0.8 ms | 1.96, 2.4 | 1.84, 2.0 |

The last two are in 218d3ad. Each saves about a tenth, and each gives up what makes three disks better than one: a commit
then waits for a particular disk. A leader whose disk hung would also stop its own heartbeats while its role still told
callers that it led. So the leader syncs in the background, and rounds are **1 ms** apart, but only where writers queue.

I had expected back-to-back rounds to be the quickest. They were not: on one disk, more syncs make each slower.

## What is left

With the stages joined, async-profiler showed a follower's Raft thread at 51% in the write and sync, 12% in sending its
answer and 11% in the selector. JRaft's handling of the request was 4%. By cores over the most rounds that each gap allows, the hops had been about a quarter of the cost, not most of it; the
rest is three syncs and four socket writes, which the floor makes too, though for one group where the product has two.

| Also tried | Result |
|---|---|
| The role's thread sends the round itself, in a turn of the idle Raft actor | Kept. One wake-up less: the Raft threads switch 7,200 times a second against 8,200. No change in the median. |
| `O_DSYNC` in place of `fdatasync` | No change: 631 against 634 µs, with modes interleaved on three threads. |
| `O_DIRECT` | 580 µs, and 140 µs of CPU against 175. Left, since some file systems refuse it and it would need a fallback. |

One shard under 48,000 calls a second from 4 members, on 8 cores, in this order:

| | Median write, ms | Store's cores | Members' cores, as a gauge of the host |
|---|---|---|---|
| Now | 1.40 | 0.57 | 1.17 |
| 0.3.0, members too | 2.14 | 0.79 | 1.73 |
| Now | 1.61 | 0.81 | 1.70 |

Four runs of this build had a longest write of 57 to 112 ms, and I suspected a lost wake-up. Two more, beside a program that
timed syncs of its own, had 18 and 24 ms, and that program saw the disk stall for up to 140 ms at other times.

So the gain is in latency. CPU for each round fell, and was spent on more rounds.

## A follower that syncs cannot answer heartbeats

The first version synced on the follower's Raft thread always. The test that sends a 20 MiB entry then failed twice, on a
busy disk, with the leader stepping down. Now:

- A follower does so only for rounds under 256 KiB, that come less than 10 ms apart, while no sync of the last 10 s took
  100 ms. So the lease group, which rarely writes, is hardly exposed.
- JRaft's timers run on the Raft thread. After a stall they are late, and wait 200 ms for the queued heartbeats to be read.
  That also ends four threads for each replica.
- The leader of a busy group waits 2 s for its majority before it steps down. The price is paid by a busy leader that is cut
  off from its followers but not from its callers: it tells them a second later.

## Timers and the collector

Shenandoah's control thread looks at the heap every millisecond: 0.21 cores in nine servers. At 20 ms it took 0.01. The JVM's
periodic tasks took 0.05 more; their statistics sampler is now off, which was not measured alone. G1 with a 5 ms goal and ZGC each ran once, and neither could be told from
Shenandoah through the host's noise, so the collector stays. A heartbeat still passes through one of JRaft's pools; an idle
group costs about 0.02 cores.

Pauses from snapshots and from filling log files were not measured again, since other writers' stalls on the same disk were larger.

## Tried for the fleet shape, and not merged

Two shards of three replicas under 14,400 commits a second from 64 clients, on 8 cores of a busy machine, with the settings switched in turn within one run.

| | The shards' cores | Commit p50, p99 |
|---|---|---|
| As shipped: rounds at least 1 ms apart | 2.22 | 1.48, 2.35 ms |
| No gap | 2.75 | 1.18, 2.17 |
| A gap of 0.7 ms | 2.44 | 1.26, 2.09 |
| The follower that the majority does not need gets five rounds at once | 1.87 | 1.44, 2.37 |
| That, with a gap of 0.7 ms | 2.22 | 1.27, 2.14 |

Holding rounds back from the spare follower is worth a sixth of the shard's CPU, but it had no test under faults, so it is not in the code. Mapped reads saved about 13% of a cold read's CPU, and a restart interval of 16 for the index 8%. Neither was kept.

## The joined stages, alone

`Stage` reaches into JRaft's private fields, and was to go unless it alone gained a tenth on some figure. The build without it is 445 lines shorter. It is c519c53, which was timed before the shard's pacing of writes and
does not compile with it: `Applier` there lacks the field `pace`. Three alternating runs of `tidewater` on 32 quiet cores; the first run with the stages had a host that withheld CPU.

| | With | Without |
|---|---|---|
| Fleet shape: median write, ms | 2.51, 2.13, 2.13 | 2.54, 2.58, 2.46 |
| Its write p99 | 5.9, 4.1, 4.3 | 5.4, 5.5, 5.2 |
| Its cores | 18.1, 16.2, 16.3 | 17.4, 17.7, 17.0 |
| 16 members at 750,000 a second: median write | 2.80, 2.83, 2.73 | 3.23, 3.38, 3.17 |
| Their read p99 | 2.48, 2.70, 2.33 | 2.32, 2.32, 2.24 |

It takes about 15% off the median write and a core off the fleet, so it stays. We had reckoned on a quarter of a core. Reads were slightly better without it, perhaps since the role's thread then does not send the round itself.
The build without it also had [the other rule for bursts](../speed/short-path.md#the-fleet-shape-on-32-cores), which is in the members and changed no CPU.
