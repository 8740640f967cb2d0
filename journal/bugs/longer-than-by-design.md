# Faults that hold calls for longer than the times by design

**Found by** model-run checks of [availability](../releases/independent-check.md#availability-on-cbcf3ec), and runs of [large fleets](../releases/figures-from-the-manual.md). Each was tried again after 0.7.1, on one busy machine.

| Fault | Now | Shown by |
|---|---|---|
| A shard's leader is killed | The longest write took 0.8 s and 1.2 s, and at most 0.2 s when a follower was killed. The longer times were [split votes](split-votes.md), which are fixed | Nothing now |
| A member is short of CPU | With 1,500 busy threads on its one core it lost its lease, and a write was answered after 11.9 s. Renewals and deadlines need a thread to run | `BusyMemberLosesLease` |
| A change of shape | It did not show. In the lab's `reshard`, with 4 members at 8,000 calls a second, no call failed and the longest took 94 ms. With one member it took 82 and 150 ms, against 107 with no change | Nothing |
| Many owners are lost at once | It did not show. With 39 of 40 owners killed under 4,000 writes a second, none failed and the longest took 3.06 s. In the simulation, 1,000 keys of 40 owners were all written after 3.0 s | Nothing |

One write took 315 ms while the new shard's three JVMs were starting on the same cores. The last two rows say nothing of 400 members with TLS, where the longer times were measured, and were put down to handshakes and to full machines.
