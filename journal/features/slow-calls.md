# Every slow call says where its time went

## The problem

In a trial of 0.11.1 as a studio would use it, large values raised the p99 of small writes from 8 to 805 ms. `status` said that all was well, and `hot-keys` ranked the
culprits ninth to eleventh, behind harmless counters. A shard exported no latency at all. We had the same trouble [at full size](../speed/where-time-goes.md): writes waited 2 s, and no figure said where.

The aim was phases that add up to within 10% of the call, that name the right cause for five planted ones, and that cost under 2% of CPU, so that they can always be on.

## Options

Only the last was built. The others were rejected on paper.

| Option | What speaks against it |
|---|---|
| Traces, of one call in a hundred | The call that an operator asks about is seldom among them. It needs a collector, and clocks that agree to a millisecond |
| Only histograms, in each process | They show that some queue is long, but not which calls met it. We added them for shards all the same |
| Each process logs its own slow parts, and the command joins them by request id | Reads have no id. Each process would have to guess that the whole call was slow, and keep its part for minutes |
| **Each answer carries the phases that its sender saw** | Answers grow by about ten bytes once they have taken a millisecond |

## The design

A call has a `Stopwatch`, which is in one phase at a time. So the phases add up by construction, and the only question is whether their names are right.
This became simple once a call's steps and a job's stages each had one method that changes them: the two hooks are there, and a `switch` maps each to a phase.

An asker splits its wait as the answer tells, and calls the rest the network's. No two clocks are compared. Three things keep it cheap:

- Most steps use the engine's last reading of the clock. A lap under half a millisecond is carried into the next, so a quick call allocates no array.
- An answer that took under a millisecond says nothing. A slow call takes at least 10 ms, which bounds the error of each hop to a tenth.
- Reads from the heap are not touched.

The log keeps sums of all slow calls, and the eight slowest of each ten seconds. A ring of the latest calls, as Redis has, would hold a few milliseconds of an overload.

## What was wrong at first

- **A wait in a key's queue** was to be named by the key's state when the job came. But the job ahead may reserve the key later in the same turn. So the dispatcher names the wait when it leaves the key,
  for the jobs that have no name yet. That missed keys which are still being taken, since it never looks at those: the test of a crashed owner read `owner-busy` for 2.8 s.
- **Slow disks looked like a shard's queue,** for 155 of 200 ms in the simulation. The leader gathers steps while a round is under way, and that wait had been counted as queue. It is replication's, and now counts so.
- **The wait in a socket is an estimate,** from the length of the last turn, and can exceed the whole wait. Scaling all phases down would then shrink the true ones, so the estimate is cut first.

## Does it name the cause?

`SlowCallsTest` plants a delay of 200 ms in the simulation, and wants over 90% of the call under the right phase, and a sum within 1% of the simulated time. It does so for a slow command, a slow lambda,
a slow link to the owner and to the store, slow disks (also with a resend), a busy shard, a busy owner, a busy caller, the key's earlier commit, its thread's earlier write, another caller's function, a slow look-up of its id, a read copy, and a store that is away.
For a lent key and a crashed owner it wants the right phase to be the longest. `callback` is planted on real threads, and `retry-pause` has no planted test.

On real processes, three keys of 900 KB were written 27 times a second each, beside eight of 200 B at 99 a second. The small keys' slowest calls had 35 of their 39 ms in `shard-queue`. `hot-keys` listed the small keys first by calls,
and the three large ones first by bytes and by time, at 1,200 and 90 times the next.

## What it costs

The builds with and without all of this took turns four times on a quiet 32-core machine. Each ran `tidewater` with 16 members and 400,000 keys, at 300,000 calls a second for 15 s.

| | Without | With |
|---|---|---|
| Cores, in the order of the runs | 15.7, 15.0, 14.6, 13.8 | 15.8, 15.3, 14.2, 14.4 |
| Their median | 14.8 | 14.85 |
| Write p99, ms | 8.0, 7.4, 6.8, 6.0 | 8.2, 7.7, 6.3, 7.4 |
| Write p99.9, ms | 14, 15, 13, 15 | 19, 19, 13, 46 |

The runs differ by more than 2% among themselves, so this cannot prove the aim. The p99.9 was higher in all four pairs, and we have not found out whether that is chance. One guess is that
the code for a slow call runs so seldom that its use makes the JVM compile the callbacks' path anew.

[`TimingCost`](../programs/TimingCost.java) does only the added work of a forwarded write that has a commit to itself, in all three processes. That took 0.7 to 0.9 µs on a busy machine, and 0.8 to 1.0 µs for a write that is logged as slow.
A third of `tidewater`'s calls leave the heap, and reads cost less than writes. So the sum is under 0.3 µs of the 49 µs that a call takes in those runs, or 0.6%.

It was measured again with [`CallCost`](../programs/CallCost.java), beside a build in which a constant switched the member's timing off. Both ran at the same time on the same cores, and the figure is the CPU of the callers', engines' and callbacks' threads.
By then a call's laps were [added up only if it is slow](../speed/ordinary-call.md). The shards' part was on in both, and the figures count no server's CPU.

| Load | What timing adds | Its share of a profile |
|---|---|---|
| 85% reads, at 2,000 to 20,000 calls a second for each member | 0 and 2% in two windows | 0.8% |
| The same at 70,000 for each member | Not compared | 2.6%, much of it the first touch of memory that the call needs anyway |
| Only writes, at 30,000 a second | 2.7%, and 0.2% once a step's test was inlined. Single windows differ by up to 13% | |
| Only writes, at saturation, where nearly every call is slow | About 3%, from before that last change | 3.4% |

So the aim of 2% is met under ordinary load, and missed by a saturated member that only writes.

## What it still cannot say

- A pause of a whole process shows as `network` at its callers, because nobody saw the message arrive.
- A job that waits in a key's queue for several causes in turn has all of that wait under the first.
- A commit on several shards has one figure for their queues and their replication. A gateway tells nothing, so PostgreSQL's part is one phase.
- A remote write that times out while it commits has only `no-answer`.
