# A new fleet that is short of CPU fails more calls than it did

## The problem

In [single runs](../speed/ordinary-call.md), `unsticky` and `saves` failed 13,000 to 59,000 calls in their warm-ups, where the baseline, ccecbc1d, failed almost none.

**For `unsticky` the regression is real, and it is not mended.** A mend that worked in the simulation gained nothing on real processes, and neither did [a true report of the queue](#the-queue-mended-and-the-rules-taken-out).

## How it was measured

A scratch build of 1e8f2c74 counted each kind of refusal, and sampled what each lane's answers said. The baseline got the same samples. The histories were not checked.
The development machine's speed varied too much to compare builds: one build failed from 0 to 180,000 calls in like runs. So the comparison is from a quiet 32-core machine, where four fleets ran side by side, each on 8 cores, for the first 20 s of this:

    ./leasehold lab sweep unsticky --members 10 --keys 50000 --rate 100000 --warm-up 21 --shards 1 --directories 1

That is far more than new JVMs can carry there. With 16 members and 200,000 a second on all 32 cores, 1e8f2c74 failed about 23,000 calls in each of two runs in which other tenants took 5 and 15% of the CPU, and next to none in a quiet run. Those runs were cut off before the rate had fully risen.

| Three runs each | ccecbc1d | 1e8f2c74 | Rules 1 and 2, below | All three rules |
|---|---|---|---|---|
| **Thousands of calls that failed** | **287, 183, 82** | **576, 294, 272** | 479, 477, 368 | 565, 387, 231 |
| Reads answered while their lane had no limit, % | 47, 74, 99 | 3, 2, 2 | 1, 1, 1 | 1, 0, 3 |
| The queue that a read reported, ms | 91, 81, 58 | 73, 66, 59 | 95, 87, 79 | 94, 90, 72 |
| That of a write | 126, 110, 72 | 157, 137, 107 | 200, 215, 165 | 231, 250, 164 |
| A write's whole time after it had started | 380, 331, 273 | 207, 181, 153 | 264, 299, 240 | 338, 346, 219 |
| Writes under way in a lane | 311, 396, 449 | 44, 91, 117 | 97, 94, 152 | 98, 77, 151 |

The newer builds' figures for writes leave out busy and cold keys, which have lanes of their own. Their counting also cost them somewhat more CPU than the baseline's.

## Which refusal it is

All are "This process or the cluster is overloaded". In the runs above, a lane's limit made 40 to 65% of them, calls that gave way in a line 29 to 44%, and a key's limit 5 to 16%. In milder runs a key's limit made most.

They have one cause. While the compilers fill the cores, every turn is late, and every answer tells of a queue. The windows close to a few dozen calls, and in a fleet's first seconds to fewer. A line forms, `Backlog` finds that it would take over 2 s at that pace, and refusals begin.
The baseline has the same rule for windows, but its lanes for reads mostly stayed open, and its writes reported a shorter queue though they took longer.

These were each taken out or softened in single runs, with no clear gain: the closing of a window by `Surge`, its closing by a starved engine, the owners' lanes, and the limits on keys with few writes in flight.
In one pair of profiles both builds' engines took the same CPU, and the newer one's compilers a tenth more.

## A suspect: slices overstate the queue

Since 81eda3a9 a long turn is taken in slices, and the sockets are polled before each. `TurnDelay` still charges a message for the whole last turn and for all earlier slices of this one, though it has waited for only one slice.
[queue-of-a-slice.patch](../attempts/queue-of-a-slice.patch) starts that count anew for each slice. Each column is one run of six members at 50,000 a second, on five busy cores.

| Mean, in ms | ccecbc1d | 1e8f2c74 | With the patch |
|---|---|---|---|
| The queue that an owner reported for itself with a write's outcome | 65 | **113** | 36 |
| That of the store | 11 | 12 | 7 |
| A write's whole time after it had started | 352 | 144 | 144 |
| A slow call's wait in its own process | | 215 | 441 |
| Thousands of calls that failed; of those, by giving way in a line | 66 | 47; 17 | 30; 3 |

So the report is too high, but single runs on that machine cannot show that fewer calls fail. The lanes stayed closed, and keys' limits refused as many calls as before.
The patch also hides the wait of a member's own calls for their slice, by which a starved engine knows itself. It came too late for a comparison or for the fault programs, and no test was run on it, so it was not kept.

## The attempt

[late-turns.patch](../attempts/late-turns.patch) has three rules, and a scenario in which every turn waits for a random time. Each figure is the failed calls of four seeds, of 264,000.

| The mean wait for a core | 45 ms | 70 ms |
|---|---|---|
| ccecbc1d | 1,633 | 30,898 |
| 1e8f2c74 | 5,973 | 32,926 |
| 1. A window widens by the age of its line, and not only by an answered call's wait | 4,986 | 31,695 |
| 2. A lane that is busy or has a limit widens too, by up to three times its own engine's queue | 626 | 16,278 |
| 3. An owner's lane begins at the calls that its patience allows | 4,786 | 31,338 |
| 1 and 2 | 1,117 | 9,796 |
| **All three** | **292** | **4,424** |
| 1, and all lanes widen with no bound. Eight tests of overload fail; quiet keys wait for 750 ms | 664 | 7,554 |
| A window narrows only while its queue stands | 2,167 | 30,261 |
| `Surge` closes no window | 5,223 | 35,385 |

With all three, the library's and the simulation's tests pass. The fault programs were not run. On real processes the windows did widen, but the queues grew with them, and as many calls failed. So the patch was not kept.

**The wrong guess** was that fewer calls do not shorten such a queue. The scenario was built on it. In a real JVM a call in cold code is dear too, so a part of the queue is the calls' own.
The patch may still help a fleet that is only a little short of CPU, which was not measured on a quiet machine.

## The queue mended, and the rules taken out

[wait-of-a-message.patch](../attempts/wait-of-a-message.patch), on 52e2a956, charges a message for the last slice and the present one. A member's own tasks are still charged for whole turns. Its two tests pass, and the one of the loop fails without the new count. No other class of tests and no fault program was run on it.

[lane-switches.patch](../attempts/lane-switches.patch) goes on top of it, and switches that fix and each of the new rules with `-Dv`. The fleets were the four above, on a quiet machine, with their histories unchecked. The first four rows ran side by side, and then the last four.

| Three runs each | Thousands of calls that failed | That were answered | Reads in an open lane, % | Read p50, ms |
|---|---|---|---|---|
| ccecbc1d | **329, 178, 209** | 872, 1,002, 943 | 67, 82, 79 | 156, 123, 131 |
| 52e2a956 | **573, 394, 530** | 567, 735, 614 | 2, 2, 3 | 270, 208, 219 |
| A. With the fix | **706, 538, 530** | 423, 601, 604 | 2, 3, 2 | 483, 326, 320 |
| B. A, and the baseline's usual queue of 80 ms | 737, 630, 685 | 415, 551, 472 | 7, 8, 11 | 416, 292, 286 |
| C. B, with no `Surge` and no `Contest` | 355, 266, 283 | 669, 817, 738 | 45, 63, 52 | 977, 605, 648 |
| D. C, and busy writes do not yield | 296, 339, 335 | 791, 750, 659 | 26, 34, 49 | 752, 800, 931 |
| D, with no slices | 304, 297, 332 | 877, 868, 812 | 31, 36, 28 | 198, 191, 219 |
| D, with no limits on keys | 330, 289, 337 | 775, 782, 760 | 50, 50, 57 | 627, 639, 768 |

**The overstated queue was a wrong guess.** With the fix, writes reported 120 to 161 ms in place of 146 to 176, but the lanes stayed closed. More calls failed in two runs and as many in the third, so it was not kept.
A likely reason is that the false report held writes back, and so shortened the turns which a member's own calls wait for. That was not measured.

**`Surge` and `Contest` are what keeps the lanes for reads closed.** No lane of 52e2a956 was closed by a queue that had stood, which is the window's own rule. `Surge` closed 71 to 97 in a run, and the rule for a starved engine 88 to 99.
`Surge` needs only one answer that queued for 25 ms while a lane starts 1.5 times its usual number of calls. Late turns start calls in bunches, so steady load can look like that. After any refused write, `Contest` holds reads to a queue of 10 ms, plus an extra that falls with their number.

Taking both out halves the failures of B, but reads then take twice as long, and the baseline still answers more. The fleets of the last four rows also had other neighbors than those of the first four.
A smaller fleet was then run on 6 cores of a busy machine, with 6 members at 50,000 a second and without the fix. There the two rules changed the lanes, but not the failures.

| | 52e2a956 | No `Surge` | No `Contest` | Neither |
|---|---|---|---|---|
| Thousands of calls that failed, of about 590 | 83, 80; a third run was cut off | 87, 93, 81 | 87, 96, 91 | 93, 113, 69 |
| Reads in an open lane, % | 3, 3 | 17, 17, 18 | 4, 2, 3 | 57, 23, 58 |

Both rules stay. They are what holds [a sudden flood](one-rule.md) back and [keeps writes going](gate.md) on full cores, and no run here measured what that would lose.

**Slices cost a starved fleet too.** Without them, D answered 11 to 23% more calls, and its reads took a quarter of the time. Each slice polls and writes, while a member's own calls wait for all of the slices before theirs.

## What is left to try

- Let a slice grow with the turn's delay, so that a starved engine takes its backlog whole. Compare that with `saves` and `market`, which slices were made for.
- Have `Surge` count calls by when they were made, and not by when a late turn starts them.
- Measure the shipped code without slices. They were taken out only together with the other rules.

## `saves`

It was not reproduced. In one pair on five busy cores, at 30,000 a second, the baseline's load shed 2,459 calls and 1e8f2c74 failed none. That load sheds after a stall of 0.1 s, so its failures need not be refusals. It was not run again on a quiet machine.
