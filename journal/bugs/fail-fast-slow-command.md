# `failFast` failed a slow command

A model-run test of the fixes to the engine found it, with `FailFastFailsSlowCommand`. A command that ran for 3.3 s never committed, and one of 4.5 s was failed as not returning. No release had it.

## Cause

`Router.send` gave each copy 3 s in which to start, and the owner took that for the job's whole life.

## Fix

A forward always had two times. Now `budgetMillis` is the call's whole time, and only `startByMillis` is cut. A job whose code has begun on the side thread lives until the first.

After `startByMillis` the caller's thread may write the key again, and the late job must not undo that. So it commits only if it has kept its place: it has the same drafts as when it began,
and its own key's has the same name. Comparing the values would not do, since all absent values are one object.

| Option | Why not |
|---|---|
| Cut the time only for writes with no code | A command would jam its thread again |
| Cut it only for owners of this release | A dead owner's level is unknown, and it is the one that matters |

## Cost

An owner of 0.7.0 or earlier still drops such a run after 3 s, so the bug can show during the upgrade. A run aside can outlast its caller's deadline by as long as its forward was on the way.

## Tests

`SlowCodeTest.aSlowCommandCommitsThroughFailFast` failed before. `oneThatHasFailedFastDoesNotUndoTheNextWrite` guards the order.
