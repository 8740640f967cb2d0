# A function that hangs on one key stopped one member after another

A model-run test of the core found it, with `BadCommandStopsFleet`. Three new requests for one key left three members unable to write any key. A later one showed the same of a transfer, with `BadTradeStopsFleet`.

## Cause

Only a retry runs on the side thread. The key's next owner knows nothing of the hang, and runs each new request on its engine's thread.

## The fix that was undone

A hung member's lease keeper sent the key to the coordinators, which passed it on with each lease. For ten minutes all members ran that key's code on the side thread. Once two runs of one function had hung there on one key, further ones were refused.
That mended `BadCommandStopsFleet`, but a model-run test of the change found three faults:

| Program | What it showed | Why |
|---|---|---|
| `OneStallStarvesUpdates` | After one command had taken 6 s and returned, 54% of 1,000 updates a second on its key failed | A lambda that runs aside ends its chain, so each needed a commit of its own. Nothing withdrew the warning |
| `OneBadWalletBlocksGuild` | Two hung transfers of one player stopped that transfer for the whole guild, on a member that said it was live | Hangs were counted by the first key, which need not be at fault |
| `BadTradeStopsFleet` | A transfer still stopped a member for each request | The warning named only the key at which it ran |

The first two were new, and the first needs only a passing stall. The old bug needs a function that never returns, which the promises exclude. So the fix was undone, and the first two programs pass and were not kept.

A second try would have to withdraw the warning when the function returns, run a whole chain of lambdas aside, and name all of a transaction's keys.

| Other option | Why not |
|---|---|
| Run all functions off the engine's thread | Two wake-ups for each write |
| Run a procedure aside until it has proved itself | A function that hangs on one key's value has long proved itself on others |
| Give the engine a new thread | The hung one holds the loop's lock, and may be in the middle of a socket's buffer, or be a caller's thread |
| Warn of the procedure, on all keys | One starved member could send the fleet's busiest command through one thread each. Lambdas have no name |

These were weighed and not built.

## The fix: take the turn, and keep the engine

The third row above was wrong to give up. Each of its three objections has a small answer:

| Objection | Answer |
|---|---|
| The hung thread holds the lock | `TurnLock` can pass between threads. One compare-and-set decides whether the function returned first or lost the turn |
| It may be in the middle of a socket's buffer | Functions now run only at the end of a turn. Another member's command is queued on its key first |
| It may be a caller's thread | Then the engine's own thread only needs the lock back |

The lease keeper looks at each renewal, and takes the turn from a function that has had it for 100 ms. We first meant to throw the engine away then, as after an exception. That costs the lease and every key for each bad request.
But a function runs at two places only, and at both the engine is in the very state in which it gives a function to the side thread. So the new thread makes the run a side run after the fact.
If the function returns, its result commits, and its thread unwinds without touching the engine. A wrong alarm therefore costs one new thread, and nobody needs warning.

Threads cannot be ended, so `LeftBehind` bounds them. Two stuck runs of a function bar the calls that have all that the two share, keys and argument. That is what `OneBadWalletBlocksGuild` asked for.
We weighed running a suspect key's functions aside for good. That brings back `OneStallStarvesUpdates`, to save one more stall of 0.6 s.

**Cost.** A compare-and-set and a few small objects for each run; [busy members' rates](../overload/closed-loop.md#results) did not fall. A function that hangs on eight unrelated keys is refused at that member until it restarts.
The key on which it runs is held until its call's timeout. A function that spins keeps a core. A caller at another member often hears "unknown", and only that it waited for the owner.

**Tests.** `BadCommandStopsFleet` and `BadTradeStopsFleet` each passed three times and were deleted. `StuckFunctionTest` has real threads, and `SideThreadTest` the bars. The simulation's `HANG_FUNCTION` abandons the real stack:
400 seeds with 313 long hangs passed. Its checker first rejected "does not return" as a failure with no cause. It now accepts that text, only in a seed where a function has hung.
