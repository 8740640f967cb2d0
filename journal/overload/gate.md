# A gate that goes by a key's whole wait

## The problem

Offered three times what it could do, 0.11.1 answered 15 to 50% of its best rate of writes on five workloads of six. While one key was overloaded, 45 to 89% of the writes to quiet keys failed.
A model-run study found three causes, with four members on 8 cores of a busy machine.

1. Writes to a busy key waited behind their thread's earlier ones, where no window saw them, until `maxInFlight` was full. Then they expired at the head of the line and sent their followers round again.
2. A backlog of lambdas cost quadratic work. That was mended separately.
3. On full cores, forwarded reads crowded out writes, and each read that waited 100 ms went to the store as well.

| Thousands of writes a second, in that study | Best | At 3 times | At 10 times | With a fixed cap: 3, 10 times |
|---|---|---|---|---|
| `market` | 70 | 60 | 18 | 51, 46 |
| `market-flat` | 32 | 14 | 20 | 16, 17 |
| `hotkey` | 60 | 9 | 12 | 67, 62 |
| `tidewater` | 105 | 39 | 59 | 73, 79 |
| `trades` | 42 to 60 | 29 | 12 | 59, 54 |
| `unsticky` | 75 | 11 | 9 | 67, 58 |

The cap refused writes to busy keys from 1,024 calls in flight, and everything from 2,048. It would also refuse any burst, and any busy member on a slow store.
The study's other prototype, a window for each key by its writes' total time, collapsed on `market-flat` and took a slow store for a queue.

## What was built

Two questions are kept apart: how many calls are *sent*, which decides what other keys suffer, and how many are *taken on*, which decides whether a backlog grows.

| Part | Rule |
|---|---|
| `Admission` | The one place where a caller's thread learns whether there is room. Each lane counts the calls on their way to it. There had been one count for all, so reads used up the room of writes |
| `BusyKeys`, `KeyCounts` | Writes in flight are counted for each key, in two shared slots. From 8 the key is busy |
| `KeyLimit` | A key gets a limit once its backlog keeps growing, or its writes take two fifths of their timeout. By Little's law the limit leaves a wait of 200 ms, beyond four of its commits |
| `Response.waitedMillis` | An owner says how long a write waited before it ran. With many callers the backlog stands there, and not at any one of them |
| `Lanes` | Each shard has lanes for reads, writes, busy writes, cold reads, cold writes, large values, watches and the member's own writes |
| `Patience` | Busy writes and forwarded reads yield: their windows narrow at a shorter queue than those of other writes. The usual queue is 25 ms, where it was 80 |
| Reserves | Busy keys leave a sixteenth of `maxInFlight`, and cold or orphaned keys a thirty-second |

`Overrun` became part of `rpc/Window`, and `StorePace` and `ShardProbes` part of `Reach`. **The code did not shrink.** These mechanisms grew by about 540 lines in all.
`CallWindow`, `Window` and `Convoy` remain, and so does `ShardOutage` beside `Reach`. `Window` hears the answers that come after their callers have left, and holds claims too. `Convoy` batches packets and limits nothing.
`ShardOutage` counts a commit through any owner as an answer, which `Reach` must not.

## Options that lost

| Option | Why not |
|---|---|
| A line for each key | Not built. A transfer waits behind its thread's earlier writes on both keys, so one key's line would stall the others' windows |
| One lane for a write, its owner's or its shard's | Not built. When the store is the queue every owner reports it, and a member would have two writes out for each owner of the fleet |
| One controller for a key's waits and its owner's CPU, with a target of 10 to 30 ms | In the simulated market it answered 3,100 a second where 5,000 were possible. Lambdas and loans need a backlog to share their round trips |
| A limit from the first long wait | Not built. It refuses the calls that follow a burst, and a program that keeps a fixed number in flight |
| Guessing the backlog from the count and the rate of answers | With a few answers in a round the guess was noise, and `SlowStoreTest` lost writes. The measured wait is used |

## Wrong guesses

- **A write that was sent twice** counted its wait from the second copy, though the first had answered. Its commit then seemed to take no time, and `TwoBanksTest` lost over half of its transfers on a slow store.
- **A backlog stops growing when its oldest writes time out,** which first passed for a healthy closed loop. The line then stood at 2.5 s, and each write started too late. Hence the second trigger, and a busy write gives way at half of its timeout.
- **`FullMachineTest`'s overloaded key had passed by luck.** Its owner was taken for silent, new writes passed its lane while they waited for the lease, and all came with its next pong. On the old code the key left that owner in four seeds of four.
  Keeping the lane's room made it worse by itself: six seeds of eight lost the lease. It took three more changes. An owner's lane begins at the calls that fit, an owner that has reported a queue gets up to a second more before it counts as silent, and stale writes give way.
  Eight seeds of eight then held, at about 640 writes a second.
- **Cold and busy keys first shared one reserve.** A quiet key is cold until its owner is known, so up to a quarter of the quiet writes failed at the start of an overload.
- **A limit that doubled in each round with no queue** overshot, since answers lag by the wait that is allowed. `hotkey` swung between 0 and 175,000 a second. It now rises only to what fits; that was not measured on real processes.

## Measurements

Four workloads ran side by side on a quiet 32-core machine, each with four members and one shard on 8 cores, and 400 quiet calls a second.
[load-steps.patch](../attempts/load-steps.patch) has the script, on 4fe673b1. Steps lasted 3 to 8 s, at multiples of the rate beside each name. **Each figure is one run, the histories were not checked, and 0.11.1 was not run beside them.**

Writes to busy keys, with the first step alone: a usual queue of 80 ms, and half of today's allowance for yielding lanes.

| Thousands of writes a second | Best | 1.4 times | 3 times | 10 times | Quiet calls that failed | Quiet write p99 at 3, 10 times | Last failure after the overload |
|---|---|---|---|---|---|---|---|
| `market`, 70,000 | 70 | 52 | 44 | 34 | None | 28, 39 ms | In the first second |
| `hotkey`, 90,000 | 126 | 126 | 101 | 71 | None | 43, 41 ms | The same |
| `hotbank`, 60,000 | 59 | 40 | 47 | 43 | None | 19, 23 ms | The same |
| `market` with a round trip of 9 ms, 50,000 | 18 | 18 | 18 | 22 | None | 38, 43 ms | Its last step, of 20,000, was still too much |

So quiet keys are safe, but **63 to 80% of the best rate is kept at 3 times, where the aim was 90%,** and 49 to 73% at 10 times. With half of that allowance `market` kept 37 and 27 thousand, and quiet keys gained nothing. So it was doubled instead.

Keys that are spread, at 3 times. The cells are thousands of writes and of reads a second.

| | `tidewater`, 700,000 | `trades`, 380,000 | `unsticky`, 250,000 | `market-flat`, 32,000 |
|---|---|---|---|---|
| The first step alone | 17; 640 | 21; 923 | 10; 345 | 10 |
| And a usual queue of 25 ms | 65; 1,540 | 20; 946 | 10; 358 | 8 |
| **And reads yield** | 99; 1,434 | 37; 798 | 57; 142 | 12 |
| Reads and writes both yield | 102; 1,522 | 26; 883 | 74; 193 | 12 |
| Reads yield twice as much, with the queue of 80 ms | | 38; 783 | 44; 136 | |
| The most writes in any step of any run, up to 3 times | 102 | 44 | 80 | 15 |

Yielding reads are the gain, and reads pay for it: `unsticky` at 250,000 answered 106,000 reads in place of 174,000. With both yielding, quiet calls failed from three quarters of the best rate on.
What is shipped is the bold row with twice the allowance for yielding lanes, to give reads some of that back. That exact setting was run only [later](#beside-the-baseline).
The failures of quiet calls in these runs are no fault of one key: all cores were full. At 10 times the load's own threads fell seconds behind, so those steps and the recovery after them measured the lab.
`market-flat` never reached half of the study's best, and it is not known whether the machine, the limits on its keys or other changes cost that. Its quiet p99 was 60 to 260 ms, and some quiet calls failed at 10 times.

In the simulation, `OverloadTest` has a key and a market at 3 and 10 times. The old code failed 6 to 77% of their quiet writes, with a p99 of 0.7 to 2.3 s.

### Beside the baseline

The same steps then ran on the baseline (ccecbc1d) and on c43bf1df, which has the shipped constants, three times each and in turn. So these compare all changes since 0.11.1, and not the gate alone.
The baseline's histories had no violation. The script cut that line from most of the new code's output, so nothing is known of those, but for two runs of `market` that had none.

| Thousands of writes a second, as the range of three runs | At the rate: before | After | At 3 times: before | After | Quiet calls that failed at 3 times, of 3,200: before | After |
|---|---|---|---|---|---|---|
| `market`, 70,000 | 70 | **50 to 53** | 24 to 35 | 40 to 43 | 1,182 to 1,209 | 0 |
| `market-flat`, 32,000 | 22 to 32 | **9 to 18** | 6 to 12 | 8 to 14 | 323 to 753 | 0 to 3 |
| `unsticky`, 250,000 | 61 to 74 | 66 to 73 | 16 to 20 | 48 to 67 | 1,057 to 1,202 | 116 to 396 |
| `trades`, 380,000 | 31 to 34 | 35 to 37 | 13 to 16 | 32 to 39 | 1,102 to 1,276 | 128 to 153 |

**Overload is better, but the best rates are worse.** `market` loses a quarter, and `market-flat` about half. At its rate `unsticky` answers 133,000 to 166,000 reads, where the baseline answers all 174,000.
`market-flat` is also slower to recover: in the last step, of 12,800, it answered 4,000 to 7,000 against 8,000 to 10,000.

[gate-switches.patch](../attempts/gate-switches.patch), on 5ddcb9af, then took out one part at a time. Each cell has two quiet runs, and no run had a violation.

| Thousands of writes a second | `market` at 70,000 | At 3 times | `market-flat` at 32,000 |
|---|---|---|---|
| A usual queue of 80 ms | 52, 60 | 39, 43 | 8, 18 |
| That, and busy writes do not yield | 57, 61 | 42, 45 | 22, 14 |
| No limits on keys | **70, 70** | 17, 25 | 13, 8 |
| All three | **70, 70** | 22, 21 | 6, 10 |

So `KeyLimit` is both what costs `market` its peak and what holds it up at 3 times: it refuses calls at a rate that the owner could serve. My guess had been the shorter queue, which matters little.
None of the three explains `market-flat`, whose limit is placement. Bisect that next, beginning with the changes to `Traffic` and `Mover` (2a45d6f4, 6c5a0413), the lanes and the timing of calls. It was not bisected, since [a market's host now takes every key](../ownership/markets.md).

In a third round other tenants took up to 28% of the machine's CPU, and `market` fell to between 0 and 29,000. The baseline met no such round. The [lambdas' relay](../calls/lambda-relay.md) saw the like, so compare both under an even lack of CPU.

## Cold and orphaned keys

They have their own lanes and leave room in `maxInFlight`. In `OverloadTest`, writes that wait for a frozen owner failed a third of the other writes before, and none now.

**That does not protect others' CPU.** In `KnownOverloadsTest` a third of the members die on a machine of two cores. Of 4,000 writes to other keys, so many succeeded:

| Orphans written at once | 3,000 | 6,000 | 8,000 |
|---|---|---|---|
| Before, on code that also lacked the new takeover | 4,000 | 3,193 | 2,104 |
| Cold lanes | 3,805 | 2,731 | 2,102 |
| And a burst starts with 16 calls, which doubles every 100 ms | 3,336 | 2,063 | 1,749 |
| Every second, and a call that begins to wait for a lease counts as answered | 3,406 | 2,609 | 2,548 |
| Every second, and such a call keeps its room | **4,000** | **4,000** | **4,000** |

A call that waits for a lease gives its room back, so the line drains as fast as the cores allow. The last row works because only a few orphans wait ahead, and it would refuse the rest even on idle machines. So it was not kept.
[cold-ramp.patch](../attempts/cold-ramp.patch) has these trials, on top of an earlier form of the patch for priorities. The next to try is to count the reads of rows and the directory's look-ups that a waiting key goes on making.
The cold lanes were not measured alone on `kill-zone` or `rolling-restart`.

## Priorities, which were not kept

This attempt was [finished later](priorities.md). It added `withPriority` to tables and members. Each priority has its own lanes and patience, a share of a key's limit, and a share of `maxInFlight`.
No message carries it: owners and shards honour it only because the other members' lanes narrow first.

| In the simulation, at 10 times: favoured calls that failed | With no priority | After 3 to 5 s of a milder overload | From a sudden start |
|---|---|---|---|
| At an owner that other members fill, of 2,500 | 1,348 | None | 335 to 886 |
| At a shard that they fill, of 2,500 | 479 | None | 996 to 1,222 |
| On one key, of 8,000 | 6,755 | None; 535 with today's constants | 1,565 |

It misses the aim of 99.9% in the first seconds, for the reason below. Narrowing after 100 ms or 1 ms in place of 500 did not mend that, and made `LaneTest` refuse a brief overload.

## What stands in the way

- **A window is open until an answer reports a queue.** A sudden tenfold load puts seconds of work into an owner's or a shard's one line before that. Either servers must pick what to answer first, or a lane must limit its *rate* of starts
  to twice that of the last 100 ms, plus two for each answer that met no queue. A limit on the rate would hold nothing on a slow store. It does not help a fleet of small members.
- **A refused write has been encoded first,** and has a future and an exception. On shared cores that, and the load itself, take CPU from the owner. The split was not profiled.
- Writes that wait behind their thread's earlier ones take room in the busy lane, so fewer are at the owner than its window allows.
- A timer's runs have their own lane, but no key's limit counts them.
