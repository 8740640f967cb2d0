# A suspension that the wall clock hides

## The problem

A suspended machine's monotonic clock stands still, so a member also counts its lease on the wall clock. If that was set back meanwhile, neither showed the whole pause, and the member
read stale values from its heap. The lease ended only if the wall clock had moved by about 3 s either way. [A shard's leader](../replication/leader-lease.md) had that gap cut to 10 ms. A member kept it,
because any step of its wall clock would then have sent its reads to the store until the next renewal, for up to 500 ms, and a leap second steps a whole fleet at once.

The lease was not the only time that rested on the two clocks. Scenes in `SuspensionTest` gave four wrong answers:

| What outlived the suspension | What the caller saw |
|---|---|
| The lease | A stale value, from a key that another member had taken |
| The 50 ms for which an owner shows the old value | A stale value, once a renewal had made the lease good again. So mending the lease alone is not enough |
| A read copy | A stale value |
| A forwarded write's deadline, on the owner's steady clock | A write that began after it had timed out |

## Options

| Option | Outcome |
|---|---|
| A third clock, `CLOCK_BOOTTIME` | Not built. Java 17 reaches it only through a file, which is far too slow for a heap read, and a paused virtual machine may stop that one too |
| Renew more often | Not built. It shortens the cost of a step, but a large fleet pays for it all the time |
| Take the larger of the two clocks' counts, and add any step back | Not built. The difference shows the pause less the step, and says nothing of either |
| **End every such time when the clocks disagree, and renew early** | Chosen |

`Until` holds both readings, and is used for the lease, the old value and copies. The steady clock leaps by a day, which ends every deadline and loan promise that was stated on it.
A write that this ends is sent again at once, with the new time.

The heap read already read both clocks, and only compares them now. On a busy machine it took 207, 116 and 135 ns of its thread's CPU before, and 145, 117 and 149 after, in alternating runs.
That rules out only a large cost. The engine asks for the early renewal, when a read fails there. So a step costs one message for each member that is read,
and no renewal follows another within 100 ms. In the scene, under 10 of 300 reads in the 300 ms after a step missed the heap.

The margin is 20 ms, not the leader's 10, since Windows advances its wall clock only every 15.6 ms. A thread that is descheduled between its two readings sees a disagreement too. For a read
that costs one trip through the engine. For the steady clock it would have ended all writes under way after a long collection, so that one confirms it with readings that lie within 1 ms.

## What remains

A pause that both clocks miss to within 20 ms, as when a hypervisor stops both. No rule on clocks can see that. Only a round trip for each read could.

## Checks

Seeds used to leave out either the suspension of members or the steps of wall clocks. They now have both, and half of all suspensions come with a step that misses them by 20 ms to 3 s.
The simulated machine keeps to the assumption: if the steps cancel a suspension more closely, it moves its wall clock on. Without that, 2 seeds in 3,000 fell into the gap that remains.
Our first scene for the lease passed on the old code. Its member had only just joined, and a first lease counts from the first try to join, so little of it was left.

## An admission without the time

The time is a message of its own, just before the answer to a join. In seed 8302696 of `sim --timers` (at dec45edc) the answer overtook it, so the new member went by its own fast clock, and ran a timer 2.7 s early. Expiry reads the same clock.
Counting nothing as due until a time comes would leave the other half: a slow clock would still give keys too short a life. Every coordinator that can admit a member tells it the time, so the member now takes
an admission without one for a lost answer, and its question is sent again. `LateTimeTest` fails without that.
