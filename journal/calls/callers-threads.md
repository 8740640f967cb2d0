# What callers do with their threads

## A callback that waits for another call

`a.thenRun(b::join)` deadlocked a member after one stall of 300 ms. All 64 callback threads were waiting for futures whose completions were queued behind them. The helper thread of 0.4.0 covered only calls that the
callback had made itself.

| Option | Why not, or why |
|---|---|
| No bound on threads | 0.3.0 did that, and reached 1,500 |
| Complete a future on the engine's thread if it has no callbacks | A callback can be added between the look and the completion, and would then run inside a turn |
| Let a blocked thread run other queued completions | The stack then holds one callback above another, and the lower cannot return first |
| **The waiting thread takes the answer of the call that it waits for** | Chosen. It also works with a user's executor, even one that runs nothing |

A future from `allOf` is the JDK's own class, so a wait for it cannot be reached. For that, the pool doubles its threads once nothing has begun for a whole timeout. That is slow, and only a last resort.

## A caller's stack that overflows in a turn

A caller that finds the engine idle takes the turn itself. An overflow there left the turn half done, which costs the lease. Java cannot ask how much stack is left, so the caller first uses 14 to 28 KiB of it, in 96 frames of
17 arguments, and queues its call if that overflows. Small frames would need a thousand calls, whose returns the processor no longer predicts. Doing without callers' turns would also mend it, but they were measured
to save a fifth of a quiet member's CPU ([message-cost.md](../network/message-cost.md)).
