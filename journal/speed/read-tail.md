# What keeps reads over 2 ms

## The problem

The tight limits allow 1% of reads to take over 2 ms. With [idle keys](idle-keys.md) hidden from the collector and [rows in memory](../store/cold-rows.md#rows-in-memory-after-all), 3 to 5% still did at 750,000 a second.

## How it was measured

`tidewater`, 16 members and 2 million keys on 32 cores. A throw-away build kept histograms inside each process, by the path that a read took, and its settings were switched every 0.7 s in turn, so that
the host's drift and the keys' warming fell on all alike. Each figure is the share of all reads that took over 2 ms.

## The roofline

A forwarded read is two socket writes and three wake-ups, about 0.1 ms. The load adds 0.2 ms, since the calls of one tick start one after another. A process that only sleeps for 1 ms at a time was over 2 ms late
for 0.1 to 0.2% of the time beside our runs. So the limit leaves room, and what breaks it is waiting.

## What each change gains

| | At 600,000: share, median forwarded read, cores | At 750,000: share |
|---|---|---|
| Before | 2.9%, 0.81 ms, 15.2 | 3.0% |
| No caller takes a turn while calls come in bursts | 2.4%, 0.79, 14.1 | 2.0% |
| Members do not [rest between turns](wake-ups.md) | 3.2%, 0.46, 17.4 | 1.9% |
| **Both** | 1.9%, 0.39, 16.4 | 1.8%, with the servers not resting either |
| Both, and the engine yields after each turn | 2.0%, 0.41, 16.4 | |

At 500,000, a rest of 120 µs gave 1.8% against 1.4% with none. Servers that did not rest gained nothing, so they still do.

Not resting is a trade: a sixth more CPU at 600,000 a second, for half the time of a forwarded read. We took it because the rate at the tight limits matters most. A member of a large fleet has too few messages to rest, so that CPU is unchanged.

A caller's turn saves a wake-up for a lone call. In a burst it made every later call of that thread wait, and the engine was woken all the same.

## Callbacks on the engine's thread

They had never been measured alone. With the pool always used, 6.1% of reads took over 2 ms at 750,000, against 3.0%, and the median write 3.9 ms against 3.4. At 300,000 the pool's threads took 1.9 of 17.5 cores. So they stay.

## Wrong guesses

- **The collector.** Each young collection runs 23 threads, so we expected one member's pause to stall all. Only 7 to 8% of the slow reads ended during or just after any member's pause.
- **The pool as a trap.** A member that is preempted inside a callback takes that for a slow callback and moves to the pool, and the worst runs had it there for 40 s. But those were runs on a host that withheld CPU. On the pool by force, a quiet run was only as much worse as above.
- **A thread stacked behind the engine.** Yielding should have let it run, and changed nothing.

## What is left

Nine tenths of the slow reads fall in stalls of a few milliseconds that reach three to eight members at once, so one owner or shard stands still. They thin out over the first minute and a half, as the compilers finish and fewer keys are taken:
at 600,000 the p99 of successive 5 s fell from 4.1 to 1.7 ms. The load's own thread, which does nothing but sleep and call, is over 2 ms late for 0.3 to 0.5% of the reads, and waits 70 µs for a core after each wake-up while a third of the cores are idle.
That points at where a virtual machine's scheduler puts a woken thread. Fewer busy cores make it rarer, so the next gain is a [shorter path](short-path.md).

## Staying awake

`perf sched` confirmed the suspicion. On a calm host, nearly every wait of over 1 ms by an engine that had been woken was behind another engine, while two fifths of the cores were idle.
This kernel packs threads onto few virtual CPUs, and any kernel favours the core of the thread that wrote to the socket. The load's thread mostly waited behind a shard's.

Seven variants took turns every 0.3 s, 40 times each, in one run of 16 members at 750,000 a second (3f84482, 32 cores, unchecked). The run was made twice, since the first host withheld six cores.

| Each alone | Reads over 2 ms | Read p99 | Forwarded read: p50, p90 | Write p99 | An engine's cores | Reads over 2 ms on the starved host |
|---|---|---|---|---|---|---|
| As it was | 1.60% | 2.65 | 0.75, 1.60 | 9.0 | 0.71 | 19.1% |
| Write the answers before the turn's own calls are taken | 1.88% | 2.95 | 0.75, 1.75 | 10.4 | 0.71 | 19.5% |
| That, and take and send its own calls first too | 1.65% | 2.75 | 0.70, 1.60 | 9.2 | 0.72 | 19.9% |
| Also ask the store if the owner is 0.6 ms late | 1.50% | 2.55 | 0.75, 1.55 | 9.8 | 0.72 | 20.5% |
| The same after 0.9 ms | 1.64% | 2.65 | 0.75, 1.60 | 9.0 | 0.72 | 20.7% |
| Poll for 0.1 ms before sleeping | 1.32% | 2.35 | 0.60, 1.20 | 9.0 | 0.87 | 18.4% |
| **Poll for 1 ms** | **0.92%** | **1.95** | 0.55, 0.90 | 7.4 | 0.99 | 19.0% |

We had ruled polling out, since hundreds of members may share a machine. But that holds only for members that are mostly idle. So an engine polls only while it works half of the time, in at least 2,000 turns a second,
with four processors or more. A member of the fleet shape works a twentieth of the time, and never does. The count of turns keeps an engine that is merely starved, as in a cold fleet, from polling.
On the starved host polling moved the delay from forwarded reads to local ones, and gained nothing.

We had expected the most from asking the store, which needs no stalled owner. Our guess at why it failed is that the thread that stands still is as often the caller's own engine, and that the busiest banks were written too recently to be read there.

Keys that other members call often were also kept awake, as those that are read often are, to spare their waking and stowing. With 5 members at 235,000 a second, on a busy machine and in six turns of 9 s each,
an engine used 0.592 cores without that, 0.596 with a bar of 16 calls in 2 s, and 0.603 with 4. It was not kept.

## Where the limits lie

At 750,000 a second each engine is 70% busy, and at 2,000,000 it is 94% busy, with the two shards' leaders about as full. So both limits are set by single threads, while 13 and 7 of the 32 cores idle.
One run each, on afb8584:

| Shards | Read, write p99 at 750,000 | At 2,000,000 |
|---|---|---|
| 1 | 4.0, 14 ms | Failed. It made 131,000 commits a second |
| **2** | 2.5, 8.5 | 7.8, 34 |
| 4 | 3.8, 25 | 51, 165 |

Four shards' median write at 2,000,000 was hardly better, 5.6 ms against 6.1, so the engines come first. We did not find why their tails were worse; [a later look](../store/commit-cost.md#why-four-shards-had-worse-tails) has candidates.

A shard's leader spends 27% of its time in `RecordTable.find`, missing the cache in three tables for each commit. Touching a whole log entry's slots first could overlap those misses. It was not built, for that reason.
A busy engine's largest parts are its sockets, at a quarter, and waking and stowing idle keys, at a sixth.
