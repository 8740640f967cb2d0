# Overload

## The problem

The first member had only a cap on calls in flight. At 150,000 operations a second on cold JVMs (4 members, 8 cores), it
answered **no write at all** for 10 s. Queues grew to the cap, so each write reached the store just in time to miss its
deadline. Meanwhile the cures for failure added load: calls were resent, reads went to the store, and keys with "stuck"
commits were handed over, 58 a second.

## What was done

| Step | Why |
|---|---|
| Refuse calls while even the quickest one is slow (`Throttle`, 4b10e05) | A lower cap would also refuse calls while one shard elects a leader. A dead owner or shard slows only some calls; a standing queue slows all |
| Refuse at the gate, on the caller's thread (2712caa) | Refused calls first went through the engine's queue, and at five times capacity they starved it: still no write for 5 s. Afterwards 45,000 in the worst 5 s |
| Look at timers less often when many calls wait | Each look walks over all of them |
| Cap a row's receipts at 128 KiB, share one direct read among a key's waiting calls, and bound a process's send buffers (fa7f04d) | See below |

## The store leader that ran out of memory

At 1.7 million operations a second, a store leader died with 1 GiB of send buffers. Each part was bounded: 20,000 queries,
and 32 MiB for each peer. But under overload few callers settle their receipts, so the hottest bank's row grew; every late
read of that bank fetched the whole row from the store; and one turn answered them all. We first suspected the Raft link,
since it carries the most bytes.

After the fix, one shard offered 2.6 million operations a second answered 2.37 million, with no replica lost, no lease
expired and no violation in 75 million.

A fleet in which each member makes few calls needs more than this: see [a fleet that is short of CPU](starved-fleet.md).

## One mechanism in place of two

The throttle refused calls at the gate while all were slow, and the [pacer](starved-fleet.md#hold-calls-or-refuse-them) held them in the engine while it lagged. Each kept its own
count of the calls under way. They are now one window and one line (97c69f7). Either sign narrows the window, and the gate refuses only
while the line has 2,048 calls. That also took a lock and a clock reading off every call.

The first version judged both signs every 500 ms, and failed the throttle's own test: at five times capacity the queue was seconds long before it acted. Slow
ends are now judged as they come. It also let the window grow with time, which kept waits at 400 ms, so above 1,024 only quick answers widen it.

With 4 members and `--faults overload`, 0.2.0 answered 273,000 to 346,000 calls a second in six runs on three machines, and the new code 349,000 to 502,000 in four runs
on two others. The machines differ and the store changed too, so that shows no loss, not a gain.

## Callers that retry at once

[The engine's rebuild](../calls/engine.md#admission) replaced the gate with a line, on the argument that a held call costs nothing. The target was 80% of peak goodput at five times capacity, with callers that retry every failure at once.

It is missed. With 4 members on 8 cores, heaps of 390 MB and 530,000 calls a second offered, single seconds ranged from 39,000 to 340,000 answers. The fleet was back to normal 1 to 2 s after the overload, with no violation.
The model in `AdmissionTest` keeps over 90%, so the window is not the cause. A held call costs no work, but it does cost heap: 32,000 of them, and the callers' own garbage, brought collections of 50 to 150 ms back to back.

| Tried | Outcome |
|---|---|
| Refusals without a stack trace or a built message (5971a7d) | Kept. The pauses remain |
| Refusals on a pool of their own, and outside `maxInFlight` (5e6d1ee) | Kept: they had queued ahead of answers, and kept the limit full by themselves |
| A window that never goes below 1,024 | Worse on a [cold fleet](cold-fleet.md): 462,000 errors against 279,000 |

The next design to try bounds the line by the heap that is free.

## A slow store, and refusing in time

Two faults of 0.4.0 had one cause, the line. A store that answered 600 ms later gave no successful write at all: the window took the delay for a queue and closed, the line
then started each call with 500 ms left, all timed out, and a timeout taught the estimate nothing. And under lasting overload an answered call had waited 2.5 s.

**Telling a delay from a queue.** Latency alone cannot, and 0.4.0 found out by closing the window and waiting to see. But a queue with a finite service rate makes each answer a little later than
the one before, so seen from its end it cannot leap. A delay does leap, and then stays level.

| Rule | Outcome |
|---|---|
| Close the window, and raise "usual" if that does not help (0.4.0) | Holds calls for several times the delay. With most of the timeout gone to the store, any holding fails them |
| Raise "usual" whenever latency is level | Not built. An overload of a few percent is level within the noise, and would ratchet up to the timeout |
| **Raise it after a leap that then stays level, if no limit is holding calls** | Chosen. In the model, delays from 40 to 2,800 ms hold and fail no call. On a real shard behind a relay, 500 writes a second all succeeded at 600 ms and at 2,500 ms |

The condition on limits came from arithmetic, not from a run: 32,768 calls in flight at 100,000 a second are a level 330 ms that arrives within two rounds.
A store that slows *by degrees* shows exactly what a queue shows, so the old probing stays for it. Our first version of that waited for few calls to be under way, which never happened, since calls older than two
rounds take no room in the window. The least window is now 64, which is over half a second of one Tidewater member's writes.

**Refusing.**

| Option | Why not, or why |
|---|---|
| Serve the newest first | The old calls stay on the heap for their whole timeout, and P9 needs a thread's writes in order |
| End calls that have been in line for 50 ms, as CoDel does | Each refused call passes through the engine, which is what starved it in the first design. It also fails the tail of a harmless burst |
| **Refuse at the gate, once the line has stood for a second and while it is over half a window long** | Chosen. In the model, at 1.1, 2 and 10 times capacity, over 90% of the capacity is used and no answer takes 250 ms |

A standing queue is now 60 ms, not 150, since a forwarded call passes several queues and the quickest call passes one.

A refusal is a future that has failed already. That ended the queue of refusals, which had no bound: 20,000 a second with callbacks of 0.2 ms now leave at most 33,000 futures open. The danger is a callback that retries,
and so recurses. We first meant to notice that from the future's own `newIncompleteFuture`, but `completedFuture(x).thenCompose(call)` hides the future. So one refusal in 16 counts the stack's frames, and a
deep one is delivered after a pause. So is any refusal inside a failure's callback, or retries would spin on the threads that answers need.

**What the simulation's slow store then found.** Two slow spells with a silence between them were taken for a standing queue, so a silence now starts the count again. A quarter of `maxInFlight` was a poor sign
that a limit was holding calls, and admission now asks the gate. And a procedure's result counts as 1 MiB until one has been seen, which held its first calls for a whole slow commit. Guessing 8 KiB mended that, and let 200
results of 1 MiB be made at once. So the guess stays, and one call in every 10 ms goes uncounted: a trickle is not held, and a burst is.

## On real processes

The target is 80% of peak goodput at ten times capacity with callers that retry, answers within 250 ms, and bounded memory. The model met it. Real processes did not.

The set-up is one coordinator, a shard of three replicas and two members with heaps of 1 GiB, all on 8 cores of a machine that was otherwise busy. Each member owns half of 40,000 keys, and one makes all the calls, which are puts.
The peak is the best of three closed loops of 5 s. Two threads then aim at ten times that, and a call that was not applied is retried twice from its callback. They could start only 2 to 5 times the peak,
so with the retries the member saw 6 to 12 times it. The first 5 s are left out, and 10 to 20 s are measured. The peak itself varied by half from run to run, so the shares are rough.

| 1f248a4 and 6fed79d | Peak | Calls a second | Goodput | Answered, p50 / p99 | Over 250 ms | Most heap after a collection |
|---|---|---|---|---|---|---|
| Values of 200 B | 150,000 | 894,000 | 57% | 301 / 513 ms | 70% | 169 MiB |
| The same, with a trace | 113,000 | 977,000 | 73% | 304 / 488 ms | 69% | 162 MiB |
| | 103,000 | 933,000 | 86% | 268 / 511 ms | 59% | 170 MiB |
| Values of 8,000 B | 18,600 | 222,000 | 98% | 902 / 1,209 ms | 100% | 501 MiB |
| The same, with a trace | 18,600 | 187,000 | 77% | 1,144 / 1,329 ms | 100% | 497 MiB |
| | 26,400 | 327,000 | 78% | 718 / 1,190 ms | 98% | 619 MiB |

Memory was bounded, no lease ended, and calls were quick again within 3 s. Our first guess for the waits was that the queue stood in the engine's inbox, where admission does not look, so that it never refused. The trace showed two other causes.

- **With small values it does refuse, but by a flag that is set once a turn.** Whenever the flag dropped, the callers filled `maxInFlight` before the next turn. Under a window of 8,000 the line stood at 15,000 to 22,000, not 4,000.
  The model offers only a millisecond of calls in a turn, and so cannot show that.
- **With larger values it never refused.** The limit on bytes held the calls, and only the window counted as holding them.

5547933 mends both: the engine tells the gate how many more calls may come, and bytes count as holding. There was time for one run of each size on it, so these do not yet show the target met.

| b0847a4 | Peak | Calls a second | Goodput | Answered, p50 / p99 | Over 250 ms | Most heap after a collection |
|---|---|---|---|---|---|---|
| Values of 200 B | 121,000 | 954,000 | 85% | 115 / 234 ms | 0.7% | 123 MiB |
| Values of 8,000 B | 24,300 | 333,000 | 92% | 143 / 293 ms | 1.9% | 610 MiB |

In the first 5 s of the second run, almost nothing was answered for about 3 s. A prototype of the mend did the same at that size, and the three runs before it did not. We blamed the shared disk, wrongly: the store waited for [its own flushes](../store/write-backlog.md), which it had limited itself.

## What set the wait of answered calls

Three later runs with values of 200 B had a p99 of 241, 245 and 310 ms. We repeated the set-up above on 6 cores of a busy machine, with the archive's options for the servers, and a new program for the load.
Each step below is added to the one before. They are single runs, or two.

| Values of 200 B | Answered, p50 / p99 | What the seconds showed |
|---|---|---|
| Before, three runs | 132 to 151 / 216 to 265 ms | A call waited for a window and a half, at about 90 ms a window |
| A line of an eighth of the window, not half, two runs | 135, 144 / 401, 494 ms | 100 ms for some seconds, and then 300 for one or two |
| Also no window wider than what ends in 60 ms | 94 / 477 ms | The same leaps, so our guess that the window overshot was wrong. Dropped; bursts could also have kept it closed for good |
| **Instead, a gate that runs out of room counts as holding** | 124 / 222 ms | No leap, but the median crept from 93 to 174 ms in 20 s |
| **While calls are refused, 32 slow answers take back what a quick one gave** | 86 / 144 ms | Level |

- **The leaps.** A busy engine's turn ends thousands of calls before it takes the new ones, so all of those start at once. After a round in which none was held, refusing stopped for a second, and the callers filled `maxInFlight`.
  A short line only made that frequent. It may be what gave 310 ms before, but that run was not traced.
- **The creep.** A few calls are quick in any queue, and each widened the window. They also kept the quickest call quick, so nothing closed it.
  Judging by the median was not built: with most calls on one slow shard, it would close the window and never open it again.

All three are 471566c. With the store's mend, in 20 measured seconds:

| Values | Peak | Goodput | Answered, p50 / p99 | Worst second |
|---|---|---|---|---|
| 200 B | 98,000 | 90% | 88 / 164 ms | 72,000 |
| 200 B | 87,000 | 90% | 95 / 163 ms | 66,000 |
| 200 B | 97,000 | 86% | 97 / 166 ms | 69,000 |
| 8,000 B | 30,200 | **76%** | 108 / 185 ms | 18,700 |
| 8,000 B | 25,600 | 88% | 112 / 189 ms | 18,500 |
| 8,000 B | 24,500 | 88% | 87 / 151 ms | 16,800 |

No write ended as unknown. One run misses the 80%. Its goodput of 23,200 was the highest of the three, but so was its peak, the best 5 s of 15. Under overload the callers' two threads also spin on the same six cores.
Two runs of the earlier steps with 200 B had high peaks too, and 64 and 72%. **The first two seconds of an overload are still slow** with small values, at a p99 of up to 1.1 s, since a brief one is waited out.

## Two banks and a slow store

`twobanks` at 2,000 a second got 80 to 95% through a store that was 100 ms slower. We had taken that for all that two keys can carry, and had suspected the limit of 256 transactions out on a key. Both were wrong.
The simulation reproduced the loss, and with no callers' ids it lost nothing. With admission switched off it lost nothing either, at a level 265 ms, whether the limit was 256 or 1,024.

One transfer in 20 has a caller's id, whose look-up takes one answer of the store and holds up its thread. So a transfer needs two or three answers, and the quickest of a round took 105, 206, 123, 205 or 317 ms.
Admission took each rise of 60 ms for a queue. It closed the window to 64, and opened it only for calls within 30 ms of the quickest ever, of which there were few.

The simulation with 4 members, 10 s of a slow store and five seeds. Shares of the calls that succeeded, and their mean time:

| | 100 ms, 2,000 a second | 200 ms, 1,000 a second |
|---|---|---|
| Before | 77 to 94%, 330 ms | 77 to 87%, 600 ms |
| A: a queue is twice the usual time, from 60 to 250 ms | 97 to 99%, 293 ms | 93 to 100%, 560 ms |
| B: a look-up begins while its transfer waits for the next loan | 95 to 100%, 250 ms | 80 to 86%, 550 ms |
| **A and B** | 99 to 100%, 240 ms | 97 to 100%, 485 ms |
| A and B, and the gate waits another second once the usual time has risen | 99 to 100%, 245 ms | 97 to 100%, 495 ms |
| Loans that never end, as a bound on what longer ones could gain | 95 to 100% | not run |

A changes nothing while calls usually take under 30 ms. Its cap is for a large fleet under overload, where the least window of every member is itself a queue, and is learned as usual.
What is still lost goes in the first two seconds: the delay comes in two steps, which look like a queue that grows.

At 600 ms the limit of 256 does matter, since four threads then have 1,024 transfers out for 1.8 s each. It is there to bound the keys that are lent, so it now leaves out a transaction
on the same keys as the one before it. In the same five seeds, 17 to 23% succeeded before, 21 to 32% with A and B, and 52 to 59% with this too.

Real processes, in three alternating pairs on 4 cores that other work shared:

    ./leasehold lab run twobanks --members 4 --keys 2000 --shards 1 --rate 2000 --warm-up 10 --faults slow-store --server-jvm=-Xmx400m

| Writes that succeeded | 100 ms | 600 ms | 1,200 ms | 1,800 ms |
|---|---|---|---|---|
| The lab's bar | 95% | 50% | 10% | 10% |
| 10fa530, whose runs ended at the first miss | 71, 82, 83% | | | |
| All three changes | 99.2, 98.3, 100% | 100% in each | 13, 13, 10% | 14, 15, **5%** |

From 1,200 ms on, a look-up and two commits do not fit in the timeout.
