# What a test of 0.12.0's pacing, mass silence and drills found

The test covered what changed after 0e351f05 in leases, links and takeovers. It found no lost write and no wrong answer, and six ways in which calls wait or fail for longer than they need to.

## The simulation's seeds never reach the pacing

A seed has two to five members, and a fleet of under 40 is not paced. So a scratch build had `Rpc.fleetGapNanos` take the fleet's size from a property. That runs the convoys and the spaced probes under every fault and check, though without a large fleet's load.

| Size that was claimed | Seeds | Failed |
|---|---|---|
| 1,000 | 400 from 7100000 | 1, for availability: the first row below |
| 200, with `--saves --timers` | 400 from 7200000 | 0 |
| 1,000, with `--recovery` | 150 from 7300000 | 0 |
| 1,000, with `--expiry --stop` | 400 from 7400000 | 0 |

After the fixes, 500 seeds from 7100000 passed with 1,000 claimed, and 400 from 7500000 with their true size. The committed simulation still has no such option.

## Found

| What happened | What was done |
|---|---|
| With 1,000 members, a map was asked for once in 4 s, which is longer than a call's timeout. A write to a shard that had just been removed timed out, with no fault (seed 7100372) | The gap is 1.5 s at most. That changes nothing up to 375 members. What the further questions cost a stalled coordinator was not measured |
| When a silent leader answered a probe, a lost call was resent only at the next planned probe, up to 2 s later, unless a new call came | The answer now brings the next check forward |
| `MassSilence` took the leases that were being ended on purpose, after a restore or a loss, for a queue. It kept them for 15 ms a member | Revoked leases do not count as overdue |
| With 1,000 members, probes were up to 2 s apart. Cuts of 2.2 and 2.4 s from the store failed 30 and 134 calls, and none without pacing | They are now 1 s apart at most, and the same cuts fail 10 and 35. That is a known issue |
| With 70 ms added to each round trip and no queue, the median write took 246 ms in a fleet of 1,000, and 143 ms without pacing | A convoy now takes up to 100 ms for distance, if the member was that far from the start. The delay here began later, and costs the same as before: a known issue |
| A leader whose disk turns slow within a minute of its predecessor's passing trouble keeps the lead for 16 minutes, beside two sound peers | A known issue. `DelayWatch` cannot tell the two troubles from one that moves with the lead |

The table of availability did not mention the wait of `MassSilence`, and now has a row for it.

## Held

- **Mass silence.** Forty fleets of 80 to 400 simulated members lost one member, a third or two thirds. That came with a cut, a flapping cut, the leader's death or pause, or the members' pauses. No lease was ended while it held. The dead expired after 2.0 to 6.6 s, and all the living had a lease after 20 s.
- **The lease leader's loss.** It was killed or paused 160 times under 25 members, with the pacing of up to 1,000. No lease lapsed, and renewals were at most 1.3 s apart.
- **Other single faults,** with the pacing of 200 and 1,000: a gateway, an owner, a shard's leader or a partition's leader was lost, or all shards stalled for 1.5 s. No call failed. A paused gateway cost 108 ms at most.
- **Drills.** Six in a row in a heap of 256 MiB logged nothing at `info`, and left no descriptor. Their idle threads and buffers were gone 15 s later. Pauses of 3 s did no harm. One of 12 s failed the drill, which a member logs once at `info`, and it then holds no more of them.

From the code alone: `close` does not wait for a drill that has begun, so its daemon threads and three loopback ports can outlast it by about 2 s.

## The changed tests

- `PriorityTest` and `OverloadTest` are stricter, since two expected failures must now pass. The shared body of the tests on encoding has the same load and limits.
- `DelayWatchTest` wants exact counts of moves, where it had a range. It is as strict, for a rule that has changed.
- `RpcTest`, `RetiredHostsTest` and `FullHeapTest` only pass new arguments. The test of packets to a partition now claims 1,000 members, and a new one covers a small fleet.
- `RpcTest`'s test of stalled replicas allows eight probes instead of seven, and wants the new leader found in 1.1 s instead of 2.3. Both follow from the shorter gap.

## Not tried

No real cluster was run. Drills were not tried with TLS, in a nearly full heap, or beside a member under load. The links to followers and the news of a moved server were only read.
The gate's rule, the wide lanes and the kept rows had no scenario of their own here, only the seeds and the existing tests.
