# Why a clean restart lost calls

## The problem

A rolling restart of the fleet shape should give no error and no wait over 250 ms, or 500 ms with 400 members on separate machines.
In 0.4.0 it gave 855 errors and waits of 3.7 s on one machine, and 6,072 errors on forty.

We logged every call over 150 ms with each of its hops and the ages of its caller and owner, and each thread's time on a core and in the
run queue. All runs are on virtual machines of 8 cores. Their speeds differed by up to three times and changed from one run to the next, so only pairs on one machine compare.

## What we had guessed

| Guess | Finding |
|---|---|
| Keys go to a member that is about to close | Seen, and cheap: the key moves once more, 7 s later |
| A clean leave is waited out as a silence | No. The directory answers such a wait as soon as the leave is logged. But see [the simulation](#what-the-simulation-found) |
| A closing member frees all its keys at once | Few slow calls came from the closing second. They came when the players returned |
| `WARM_CALLS` is too low | It was not asked at all on most of the ways by which a key comes to a member, and a count cannot tell a slow machine |
| The lab's schedule | It sets the pressure, but is no fault. On one host a step starts when the last JVM has joined, so the machine is always starting JVMs and runs at 7.2 to 7.6 of 8 cores. It was left as it is |

## What lost the calls

**The warm-up gave up where it was needed.** It stopped after 1.5 s, which on the slow machines was after 16 to 140 of its 400 keys. A member that
then got its 750 calls a second had engine turns of 100 ms and more: its engine ran for 110 ms a second and waited 700 for a core, behind its own
compilers. Of 2,852 calls over 500 ms in one run, 2,600 came from members under 5 s old. [The note on the warm-up](../speed/rehearsal.md) had seen this, and had kept the limit so as not to hold up a start.

**Such a member was given hot keys.** One that was 2 s old owned three of the busiest banks, and one owned the second hottest key for 20 s. All 50 sharers
then waited for it, and their calls starved its own. The errors "in the last batches" were this: a bank's sharers are consecutive members, so its turn comes in certain steps.

**It blamed its peers.** A dial takes four or more of the caller's own turns, so 300 ms passed and healthy owners were called silent. That added three hops and a
wait at the directory to each call, on the member that could least afford them.

**A slow caller's lambdas starved.** A reservation doubles when a result comes late, but its length was kept in the key's state, which is dropped whenever the
key rests. A key with hundreds of calls a second rests between nearly all of them. So a caller with a round trip over 20 ms lost forty races in a row, until its deadline, and its
thread's later writes to that key waited behind it. The length now stays with the entry. It is still lost if the key is stowed meanwhile, which a key that is read often is not.

## 400 members

These are single runs in this order, on the same 25 machines for members, with the tracing on.

| Build | Errors | Longest read, write | Calls over 150 ms, warm-up included |
|---|---|---|---|
| Before, but with 3.5 to 4 s of warm-up on two thirds of the machines | 3,234 | 3,826, 4,094 ms | 207,000 |
| The warm-up may take 10 s | 64, all on the slowest machine | not taken | not taken |
| And busy keys avoid slow members, and silence counts the caller's own turns | 0 | 1,220, 2,133 ms | 70,000 |
| And a wait for the compilers; one machine had become very slow | 31, all on that one | 1,449, 3,167 ms | 145,000 |

The last row's longest calls were the starved lambdas, which were mended afterwards. [Large fleets](../releases/figures-from-the-manual.md) has three runs of the final build, on other machines:
no error, and longest writes of 1.6 to 1.9 s, which misses the 500 ms. They were not traced. The lambdas' mend was measured alone only in the simulation, and the two changes of the third row only together.
The price of the longer warm-up is a later start on a slow machine: up to five of the 25 fell behind the lab's steps of 7 s, by 10 to 40 s over the sixteen steps.

## Slowness

A member grades itself by how late a timer of 100 ms runs, and adds five grades for its first 2,000 calls. The grade travels in the high bits of the load that each forward
reports, which a member of 0.4 reads as "cold". An owner of grade 2 or more hands a busy shared key to a caller of a third of its grade, even past a backlog. It does not when it
serves over 10,000 calls a second: then the key is what makes it late, and would go round the fleet. A slower caller no longer wins a key as its largest sharer, since its calls come in bursts.

| Way to sample | Outcome |
|---|---|
| Always, while there are calls | The runs above. Ten wake-ups a second in every member |
| From the timers that the engine has anyway | It missed a starved owner in the simulation: answers cancel those timers before they can run late |
| **Only once the member serves a busy key** | A slow caller can be handed a key once, and passes it on within a second |

The extra turns shifted the simulation's random numbers, and two scenarios failed. Run on 40 seeds, each also failed on 6 without any of this work.
`hotKeysSpreadOverTheMembersThatUseThem` had found a real weakness: the margin for shedding counted the key's rate twice, so the owner of the hottest key could keep a second
large one for good. With a smaller margin it fails on 2 of the 40. `aStoreThatSuddenlyTakesMostOfTheTimeoutFailsAFewCallsAtFirst` expects the failures to be over after 9 s, and
a last one can come 3 s later. With the third way to sample it has no busy key and runs as before, so that is still open.

## What the simulation found

`DeployTest` restarts eight members in pairs under load, and times every call. The simulation had no hang-ups, so a clean close now ends its connections. The longest wait was
over 600 ms, for two reasons that the lab cannot show, since its members take new ports on machines that stay up.

- A hint named a member that had left, and the caller had no connection to it. If the address is gone, as a pod's is, nothing refuses the dial, and the call waits 300 ms.
- A hang-up was remembered by address, and made the *next* member there silent. The ping that would have cleared it was still backing off, by up to 500 ms.

A hint to a peer with no connection now goes to the directory, and makes nobody silent. Over twelve seeds the longest wait is 54 ms.

## What is left: a new JVM's first second

On one machine of 8 cores that also runs the servers. Eight machines each ran every variant, in rotating order. No run had an error.

| Members | Variant | Longest write: median, and range | Read p99, median |
|---|---|---|---|
| 24 | Before | 710, 231 to 1,457 ms | 43 ms |
| 24 | **After** | 684, 336 to 1,362 ms | 30 ms |
| 24 | After, and `start` waits until the compilers rest (de77272, reverted) | 720, 264 to 1,228 ms | 29 ms |
| 16 | **After** | 190, 125 to 308 ms | 20 ms |
| 16 | After, and no callback runs on the engine's thread for 20 s | 294, 103 to 459 ms | 25 ms |

So on a full machine the longest wait has not moved, and misses its goal. It is a write of a member in its first second: a look-up, a dial, a try that comes back because the owner's clock is
not yet known, and the write. That is a dozen turns of an engine which shares its process's CPU with the compilers, and with the first run of the caller's own code.
Among 400 members it dials some 300 peers in that second. Dialling them before the players come was not built, for [the old reason](../speed/rehearsal.md#options). Sending the clock in the greeting would save one turn in five.

## The start from cold

32 members at 24,000 calls a second on 8 cores with the servers, so 720,000 calls in 30 s. Each of eight machines ran the first two rows, in alternating order.

| | Calls lost |
|---|---|
| Before | 79,000 to 319,000; median 211,000 |
| After, with the wait for the compilers | 35,000 to 187,000; median 95,000, and fewer on seven of the eight |
| That, with `-XX:CICompilerCount=2`, on three machines | 33 to 59% of what the same machine lost without |
| That, with `-XX:TieredStopAtLevel=1`, on three others | 2 to 13% |
| Before, but with the rate rising over 33 s, on three other machines | 6 to 475 |

An earlier trial had found no gain in a longer warm-up; here it takes its whole 10 s. On one machine we found no second cause. Each member got about 200 ms of CPU a second, of which the optimizing compiler's
threads took 105 and the engine 35, while it waited 900 ms for a core. The most common logged failure was that the member's own engine had not answered. Few keys moved.
Under fair sharing the engine is one runnable thread beside four compilers, and a library cannot lower their priority.

With 400 members on separate machines, three starts lost 42,000, 21,000 and 284,000 calls, against 192,000 in one run of 0.4.0 and a goal of 45,000. The third run's losses were spread
over all 25 machines, which points to the servers, whose JVMs were new too, or to a shared key. It was not traced, so that is a guess.
