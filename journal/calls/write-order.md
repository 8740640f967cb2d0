# One thread's writes keep their order

## The problem

A thread started a `put` of JSON and then deleted the key. The put needed two round trips and the delete one, so the deleted match came back. Redirects, look-ups,
large messages and resends could all reorder writes too.

## While both are under way

| Option | Outcome |
|---|---|
| Hold each write until the one before has ended | One thread would get one write for each commit on a hot key: under 1,000 a second, against 7,500 in `hotkey` |
| Name the earlier write's request id, and have the owner look for its receipt | No new state, but a retry's old receipt says nothing about the writes before it |
| **Name the earlier forward. The owner runs the write only after that one, or sends it back** | Built (4be75eb). It costs a map entry for each write at the owner |

The order is kept for each thread and key, not for each process. Blocking callers then never wait for each other.

A lambda has to wait for the writes before it. With one lambda in 20 that would make each reservation serve one lambda, where it used to serve all that waited.
So the caller runs the commands between two lambdas itself, in the same chain.

## After one has ended as unknown

Its last copy may still be on its way, and arrive after a later write, even at another owner.

| Option | Outcome |
|---|---|
| Keep trying it until it has an outcome, and hold later writes meanwhile | Right with no clock. But a write could land minutes after its caller gave up, and a function that hangs would be retried for ever |
| Have the next write record it as void | The caller's retry under the same id could then never run |
| A floor of sequence numbers for each caller in the key's row | Up to 400 callers in a hot row, and it still needs a time after which to drop them |
| Order at each connection | A transaction's runner borrows the key from a third member |
| **A deadline on the owner's own clock** | Built. Each response carries that clock, and the caller adds 98% of its time left |

A member's first write to a peer that has never answered it is sent back once, to learn the clock. The clock advances when either the monotonic or the wall clock does, or a
suspended owner would run the write on waking. So P9 rests on the same assumption as the leases.

## Rules taken out

| Rule | Seeds |
|---|---|
| The owner waits for the earlier write | fails at seed 3 |
| The caller waits where it cannot name one | fails at seed 5 |
| The deadline on the owner's clock | fails at seed 745 |
| That clock follows the wall clock | 4,000 pass. `aSuspendedOwnerDoesNotRunAWriteThatTimedOutMeanwhile` plays the case |
| A write that ends early keeps its place until its deadline | 4,000 pass. It needs a lost copy and then a rejection, which `aWriteWhoseSecondCopyIsRejectedIsNotPassedWhileItsFirstMayRun` plays |

## What it cost

Three scenarios made all their calls from one thread, though they stand for many players, and now name threads. The hottest key of a slow fleet settled 86% of its commands from
one thread for each member, against over 95% from many, since they waited behind that thread's wide transactions.

## An engine that fails

In 55,000 fresh seeds, three broke the order (5010283, 5013927, 5035651). Each had an exception in the engine. Its calls ended as unknown, the new engine knew no lanes, and the thread's next write
passed one that was still queued at its owner. A new engine now takes over the places of writes that are out, until no owner would start them. Holding all writes for a timeout was simpler, but one call with a long timeout would have stopped the member.
