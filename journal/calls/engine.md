# The member's engine, rebuilt

## The problem

Twelve small programs stopped 0.3.0 with legal input or a small fault, and their causes shared a root. A key's state was 23 mutable
fields that seven classes assigned. Four places enforced deadlines, each by scanning all that waited, every 10 ms. Overload had about a
dozen controls and five estimates of "slow", each added for one symptom ([overload](../overload/overload.md), [a starved fleet](../overload/starved-fleet.md)).

The protocol itself had passed every check, so it stayed, with the actors, the read path and the scenarios (4be75eb).

## A key's states

| Option | Why not, or why |
|---|---|
| Sealed records for each state, replaced on each step | A write makes six steps, so six allocations, and the queue and the draft would be copied from record to record |
| **Two enums and private fields, changed only by methods that each make one named `Transition`** | No allocation. The table of transitions is data, so one test tries every step from every state, and the simulation counts them |

Every transition checks eight invariants, in production too. In a profile of four members at 100,000 calls a second, `KeyState` was not among the
40 dearest methods, which puts it under 0.4% of the engine. 3,000 seeds reach every transition; the rarest, `OUTBID`, about 250 times.

A broken invariant is an exception like any other. The first plan was to drop every key and go on with the same objects. But a turn can stop between
sending a commit and noting that, and no state that survived such a turn may tell a caller "not applied" ([outcomes](outcomes.md)). So `Supervisor`
throws the whole engine away, ends every call as unknown, and builds another. That is less code than any clean-up, and needs no argument about half-made steps.

## Timers

Nearly every timer is cancelled within a millisecond. A heap would cost a logarithm and, with lazy deletion, wake the engine for nothing. The wheel has
2,048 slots of 2.1 ms, the waiting object is its own list node, and a bitmap gives the exact next time. An idle member that owns keys now has under 20 turns
a minute, against 60, and one with a call under way has none to look at it, against 100 a second.

Silence is watched for each peer and not for each call. A timer for each call that re-armed every 40 ms would fire 750,000 times a second at the limit of calls in flight.

**A wrong guess.** Two seeds in 1,500 missed a deadline, and we read the wheel for a long time and wrote a random test of it, which passed. The cause was the
wheel's constructor, which read the clock. The simulation had started that process on a suspended machine, whose monotonic clock is set back when it wakes. The wheel now starts at zero.

## Admission

| Was | Is |
|---|---|
| A window that closed on slow ends, with a floor of 1,024 | One window, on one sign: even the quickest call of two rounds was 150 ms slower than usual |
| A second, "starved" window for engine lag, with its own floor, halving and growth | Gone. Lag shows in the calls' times |
| Writes to owned keys passed the line while starved | Gone |
| The gate refused once 2,048 calls were held | Gone. `maxInFlight` is the one limit, and a held call costs nothing |
| Gaps between ticks grew with the queue, and with lateness | Gone with the ticks |
| An owner's "overloaded" failed the call at once | The call backs off and tries again, so a caller that retries at once adds nothing |
| Bytes counted only as they were carried | Budgets for values being read, claimed and committed, small and large apart, and for answers that wait for callbacks |

"Usual" is the quickest call when the member's own calls form no queue. A first version let it drift up all the time, which on paper runs away: the
window's own 150 ms become usual, and the window opens again. It now rises only while the window is at its floor. `AdmissionTest` has that case, a dead shard,
and ten times capacity, at which over 90% of the capacity goes to calls that end in time.

The independent check found that `AdmissionTest` was looser than the pacer's tests that it replaced. With their rates restored, two cases failed. A hundred calls a second that all
timed out closed the window to 32, and held calls for a healthy shard for 1.1 s. And a store 400 ms away held calls for 270 ms, because "usual" began at zero. Timeouts
alone now close the window only to 1,024, and "usual" begins at 500 ms. One trade-off stays: under lasting overload the line is first in, first out, so an answered call has
waited for up to five sixths of its timeout, where the old gate refused at once and answered the rest in 250 ms. Serving the newest first would mend that, and is untried.

The size of a value that has not arrived is a guess for each table: 1 MiB until one is seen, and then the largest of late.

Two mistakes were found only by the heap programs:

- Claims and commits shared a line, so all 1,000 claims of a burst went before the first commit, and 92 MB was loaded under a cap of 8. A key that has just been
  loaded now keeps its claim's room until it commits.
- The list of keys with no value held their entries. Every new key has no value for a moment, so each stayed on the heap for 10 s after its eviction: 502 MiB of live heap
  with 170 counted. With names in the list it is 194 MiB, of which 24 are there without any key.

## Keys that nobody could take

With the coordinator down, an owner handed keys to members that could not acquire them.

| Option | Outcome |
|---|---|
| Move only while both leases were renewed in the last 1.2 s | Built. It leaves a window of 1.2 s, and misses a partition that is down alone |
| Ask the directory just before each move | Not built. It narrows the window to a round trip, at a message for each move |
| The old owner goes on committing until the heir confirms | Not built. Both would have an entry for the key, and every route would need to know which is meant |
| **The heir stands in:** after 500 ms it claims the epoch that it was offered, and commits under it without showing anything | Built as well. It needs no new message, and also covers a key that is fenced while the coordinator is away |

Standing in is safe because a commit names its version as well as its epoch. It must not lend: a loan from before could be in the same commit at the
same epoch and version, and each would pass its check. With the rule against showing taken out, seed 156 fails.

An owner that was cut off only from the coordinator kept others' calls while it waited for a grant. It now sends them to the directory.

A peer stayed "silent" for good after one reset, because only a pong cleared that, and only a quiet peer was pinged. A silent one is now pinged whatever it sends.

## An engine that has filled the heap

`Supervisor` built the next engine while the failed one was still reachable. If that one had filled the heap, every turn failed again. Dropping the field was not enough (ff13af7):

| What else held it | Now |
|---|---|
| Writes that P9 must still order, which were handed to the next engine whole | Only their keys, threads and times are, stripped in place |
| The stower's callback. Reading had missed it; `FullHeapTest` found it | It is cleared with the keys |
| Letting go takes iterators, and a full heap has room for none | A reserve of a thousandth of the heap, from 2 to 32 MiB [for each member](../bugs/members-share-heap-reserve.md), is given up first. A smaller one might free no region of G1 |

Letting go with no allocation at all would have needed a walk of its own over each map. The test also killed a node's thread, whose last resort after a failure was a log line that took memory.
It runs on G1 and Serial. ZGC and Parallel each passed once by hand. On Shenandoah the test's own filling had not ended after 25 s, so nothing is known.

## A function that never returns

| Option | Outcome |
|---|---|
| Run all functions off the engine's thread | Two wake-ups for each write, which is what the fleet's CPU consists of |
| Tell the coordinator which request hung | A new message and a log entry, and a retry can arrive before them |
| **Run a request that looks like a retry on the side thread** | Built. The first try costs one member. A retry leaves one thread behind after 4 s, and the next fails with a receipt |

A request looks like a retry if it goes to a new owner after the last fell silent on it, or if its id was over a second old when the call began. Judging the age at the owner would have sent a twentieth of a hot key's
writes aside as soon as its queue was a second long.

A new request with the same poison still costs another member. Only its author can mend that, and the log names the function.
