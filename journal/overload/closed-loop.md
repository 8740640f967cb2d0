# Waiting must cost less than working

## The problem

On 32 cores, 400 members of 0.7.2 collapsed for minutes after one shard restarted. A model-run study on 16 cores found a loop. A member starts every call; a call that waits costs more than one that is answered;
the machine fills; each server gets one process's share; and more calls wait. With a shard down, 200 members sent 77,000 pings and pongs a second and ran 180,000 timers, and their engines took 8.3 cores against 2.4 when serving.

The study tried three prototypes, one run each. *Credit* allowed 4 calls plus those answered in the last 250 ms. *Quiet* let timers wake the engine five times a second. *Weight* gave the servers more CPU.

| | Shard's restart, 200 members | Errors of 500 members | Errors of 64 cold JVMs |
|---|---|---|---|
| 0.7.2 | 41 s, 33 s | Collapse | 1,144,000 |
| Ping back-off | 21 s | | |
| Quiet | 15 s | 906,000 | |
| Credit | 16 s | | 331,000 |
| Weight | 17 s | 8,800 | |
| Credit and Quiet | | 14,400; a collapse in a slow spell | 389,000 |

Quiet raised a paused owner's reads from 118 to 522 ms, and let deadlines run late. Credit that is always on gives a store that takes 600 ms about 11 calls a second, and its one window lets a dead shard hold up the others.

## What was built

| Part | Rule | Replaces |
|---|---|---|
| `ShardOutage` | Unanswered calls make the member send the shard one read. While that has no leader or is 2 s overdue, new writes wait unsent. Two may try another owner, since only this member may be cut off | Writes that took keys, hid their values, and ended as unknown |
| `FlowControl` | Each shard has its own lines, windows and room at the gate | Common windows with a side line for each shard |
| `Credit` | Once the engine is late and calls are slow: 2 calls, plus the answers of the last round | `Ration`, and its judging by parts of the timeout |
| Loose timers | Repeated looks and held calls' ends share a wake-up every 134 ms. First looks and deadlines stay exact, so a read goes to the store after 100 ms as before | A wake-up for each, and three polls at 10 ms |
| Trust after a pong | No ping for up to 500 ms | A ping every 40 ms |

Calls wait in the engine's first line, not before it. The caller's own thread usually takes that turn, and a thread's order needs no second mechanism.

## Results

In the simulation, with 4 members making 100 writes a second, 5 s of serving took 2,986 engine turns. 5 s of outage took 11,272 before and 1,499 after. One write that waited 2 s at an owner cost 31 pings before, and at most 6 after.

The lab ran on four cores of a busy shared machine, at the study's density. No run had a violation. **Most cells have fewer than three runs, and the parts were not measured alone.**
The second row, and two runs of the first, are of the first version of `Credit`, below.

| `lab run tidewater` | 0.7.2 | New |
|---|---|---|
| `--tuned --members 50 --keys 250000 --rate 2500 --warm-up 15 --faults store-outage`: from the kill until the replicas are up to date; errors; engines' cores | 26 s; 19,700; 1.76 | 15, 12, 12 s; 6,700, 5,400, 5,200; 0.76, 0.82, 0.85 |
| `--cold --members 16 --keys 80000 --rate 12000 --seconds 35`, JVMs told of 32 processors: errors | 81,600 | 26,900; 48,700 with credit always on |
| `--tuned --members 100 --keys 100000 --rate 5000 --warm-up 15 --seconds 15`: errors of 75,000 | 9,300, 24,500 | 5,000, 9,500 |

The third row is no clear gain. With the warm-up counted, its errors were 11,400 and 47,400 against 18,600 and 25,600, and its lost leases 0 and 1 against 0 and 4. All four runs recovered.
At that density the servers need their weight.

With the old lab, whose tuned members did not keep their keys, 0.7.2 took 38 s and had 43,000 errors in the first row.

On 32 cores of their own, in alternating runs, `saves --tuned --members 16 --keys 64000 --rate 600000 --warm-up 20 --seconds 10` achieved 530,000, 549,000 and 488,000 a second on 0.7.2.
With the first version it achieved 586,000, 580,000 and 590,000. That build had other changes too, so it shows only that there is no loss.

## The first version of credit collapsed

It passed every test, and in the third row it was worse than 0.7.2.

| Version | Errors of 75,000 | What was wrong |
|---|---|---|
| 4 calls, in force only while the engine is late | 10,400, 74,400; **41 with `--server-weight`** | An engine that starts little is on time even on a full machine, so credit ended and the whole line started |
| 2 calls, in force while it holds any | 68,800 | With no answers the line was never shed, so each call started with 500 ms left |
| Old calls give way after a second | 59,900, with counters | See below |

Both mends were guesses from reading, right in the model and too small in the run. Counting the timers showed the rest. The starved coordinators were not heard, and every member then woke 75 times a second to see whether `ColdKeys`
could take a key. Each call of a member that had lost its lease polled as often. 0.7.2 has both polls too. We should have counted first.

## What came next

`Admission` still inferred a queue from its calls' total times, so a store that slowed by degrees was taken for one. [Queue times](queue-times.md) replaced it and `Credit`, and that page has the runs of 400 and 1,000 members.
