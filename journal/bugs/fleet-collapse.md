# A large fleet on a full machine collapsed

**Found by** a model-run test at size. 400 members on 32 cores were offered 40,000 calls a second, and answered 67. Living members lost their leases, coordinators were taken for stuck, and the lab exited with 0.

All runs here are a quarter of that, on 8 cores that other work shared, and each is a single run. The full size was not run again.

    ./leasehold lab run tidewater --tuned --members 100 --keys 100000 --rate 60000 --warm-up 30 --seconds 40 --seed 70108

## What feeds it

A scratch build counted every message by kind. At 10,000 calls a second nothing failed. At 30,000, writes fell to about 200 a second, and at 60,000 to none.

- **The servers starve.** Linux shares the cores among processes. Once every member has work waiting, a leader gets as much as one member: the shard's thread had 0.08 of a core, against 0.38 in the run at 10,000.
- **A slow call costs more than a quick one.** In the collapse the fleet sent 13,000 pings and as many pongs a second, 3,600 guesses at owners and 7,000 "not the leader", beside 3,500 forwarded reads. So the members stay busy.
- **Nothing was shed.** `Admission`'s least window is 64 calls, and a call older than half a second takes no room in it. That is over 128 writes a second, and one of these members makes 90. The window was built for a few busy members.
  The [pacer](../overload/starved-fleet.md) of 0.3.0 went lower, and was [removed](../calls/engine.md#admission) on the ground that lag shows in the calls' times.
- **It ends in lapsed leases.** Reads that the heap had answered then become messages too: 12,000 "no lease" a second.

It is not the [resends](resends-jam-link.md), since no link was full. Nor is it the lab's load. That is an open loop, and the only part that grows with failures is its repeats of unknown writes. Those travel with the reports, and writes stopped
during 50 s in which the lab, itself starved, collected none. Its calling threads do take about a third of the cores, as a game's would.

## The fix

`Lag` notes how late an engine's timers run. `Ration` limits the calls under way, down to 2, once the engine is late and calls are overdue for three rounds of 500 ms. It then aims at answers within an eighth of the timeout.

| At 60,000 a second | Answered | Writes a second, at the end | Leases lost | Reports of a stuck server |
|---|---|---|---|---|
| Before | 9,841 | 0 | 31 | 8 |
| Begin at the first overdue round, and count timeouts like slow answers | 52,903 | about 3,000 | 0 | 0 |
| Go by answers alone, and cut by a third in each round | 15,260 | about 200 | 17 | 0 |
| Count timeouts only while few answers are quick, and cut at once to what a round answers | 53,337 | about 3,000 | 0 | 0 |
| The same, with `trades` | 51,698 | about 2,000 | 0 | 0 |
| The same, at 120,000 | 98,921 | about 1,000 | 0 | 0 |
| **That, with a line of 512 in place of a few** | 55,527 | about 5,000 | 0 | 0 |
| The same, with `trades` | 53,074 | about 2,000 | 1 | 0 |
| The same, while other work crowded the cores | 37,236 | about 3,000 | 27 | 2 |

The first version was dropped on paper: on a busy machine, a dead shard's timeouts would have closed it to the healthy shards' calls. The second was too slow, since a collapse has hardly any answers, and it began from hundreds of calls.
The third refused at once all but a few calls, and the lab's loaders, which retry after 20 ms, then kept the cores full. 40 members on two cores loaded 20,000 keys in 23 s with no ration, in 42 and 112 s with that one, and in 19 s with the long line.
A least ration of 8 alone gave 39 s. In the last row calls failed from the first seconds, at a low rate. The leases went during the warm-up, and the fleet came back under the full load.

With the short line and `--rate 10000 --faults overload`, the fleet had no more errors about 10 s after the load was back, and lost no lease.

The lab now fails a run in which under a tenth of the calls, or with no faults of the writes, were answered. A run that misses this bar or the slow store's goes on to its check.

## What it costs

A member that is starved by other work, and whose calls are that slow, is limited too, though fewer calls do not make them quicker. A starved member whose every call is for a dead shard holds or refuses
most new calls until one is answered. A call that is answered under a ration may have waited for a third of its timeout. Under overload, reads keep more of their rate than writes do.

## What is left

Shedding cannot free the cores that the callers' own threads use. With the short line, 160 members on the 8 cores and 100,000 calls a second, every member was at or near its least ration, and the machine was still full. Each server had a twentieth of a core, too little for
about 3,500 probes and 1,400 questions about the map a second. Over 99% of the calls failed, and 187 leases were lost. `FullMachineStarvesServers` is a small case of that, in which under 5% of the writes are answered. The next thing to try is a longer pause between probes to a replica that has not answered the last one.

The first 10 to 20 s of a sudden overload still fail most calls, before the rations have closed and the queues have drained. Leases can be lost then.

**Test.** `AdmissionTest.aMemberWithFewCallsAndTooLittleCpuShedsThoseThatItCannotCarry` and `StarvedMemberTest`, which fail without the ration. For the lab, `LabTest.aRunInWhichNearlyEveryCallFailsIsCheckedAndThenFails` and `FiguresTest`.

## 400 members

    ./leasehold lab run tidewater --tuned --members 400 --keys 2000000 --rate 40000 --warm-up 60 --seconds 30 --seed 70108

Runs of 0.6.0 and of 4501967e alternated on one 32-core virtual machine. The last column is how long its cores waited for their host.

| Build | Calls a second | Errors | Leases lost | Waited |
|---|---|---|---|---|
| 0.6.0 | 34,146 | 178,321 | 0 | 1,111 s |
| 4501967e | 16,178 | 717,355 | 10 | 2,938 s |
| 0.6.0 | 393 | 1,190,933 | 294 | 737 s |
| 4501967e | 40,091 | 0 | 0 | 102 s |
| 0.6.0 | 40,091 | 0 | 0 | 128 s |
| 4501967e | 40,090 | 0 | 0 | 182 s |

No run had a violation. On a quiet host both builds carry the load, so these runs do not prove the fix. With a third of the machine withheld, the new build answered two calls in five and still lost leases; with an eighth withheld, 0.6.0 collapsed.

## Faults at 400 members, and 1,000 members (open)

These ran once each on 0.7.2, with members and servers on one 32-core machine that ran nothing else. No earlier release was run beside them.

    ./leasehold lab run tidewater --tuned --members 400 --keys 2000000 --rate 20000 --warm-up 45 --seconds 100 --faults mixed --seed 9201

It carried the load with no error until a whole shard was killed. From then on over four calls in five failed, until the lab gave up 130 s later. The load average was over 400 afterwards. The restarted shard took two minutes to elect a leader,
the coordinators' threads counted as stuck 14 times, and 399 members lost their leases. The lab stopped at keys that took no write again, so the history was not checked.
That looks like `FullMachineStarvesServers`, but I did not find out what kept the machine full.

With `--members 1000` all members started, and then starved as they loaded their keys: 1,000,000 in one run, in which 988 lost their leases, and 50,000 in another. Neither got to its load.
