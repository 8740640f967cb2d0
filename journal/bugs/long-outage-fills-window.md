# Reads of locked keys fill a shard's room for waiting calls

**Found by** a model-run test of [the fix for the member's window](locked-keys-fill-window.md), as `LongOutageFillsWindow`. It is in 0.11.0 too. **Open.**

**How it showed.** A member read 640 locked keys, 100 times a second in all. After 11 s, three or four of its eight writes to other keys of that healthy shard timed out.

**Cause,** from reading. `LockWaits` keeps every parked read until the lock ends, also copies and those whose callers have given up. At 8,192 it refuses reads as busy. Each refusal halves the member's window, and refused calls keep their places.

**Weighed, and not built.** Forgetting reads after 5 s would bear one such member, but not a fleet. Keeping one copy of each call would bear a few more.
The sound fix is an answer of its own, "locked", after which the member takes the call out of its window. That needs a new level, and tests under overload.
