# A slow transaction under a caller's id failed for good as "does not return"

It was read from the code, as what was left of [two slow transactions](slow-transactions-void-each-other.md), and reproduced in the simulation. Two transfers on a 200 kB value took 12 s each, under a timeout of 90 s,
while puts wanted their keys. The second ended with `UpdateFailedException`, which was committed as its id's outcome. Every run returned.

Regular sweeps of gaps and durations missed it, since a copy must get the keys while its own first run is under way. Random durations and puts showed it in 8 of 200 runs, and in none after the fix.
It also had a plainer form: a call timed out, and its retry with a longer timeout was failed 4 s after the first run had begun.

## Cause

`SideThread` failed any copy that was marked as a retry once its request's earlier run had taken 4 s. Every copy of a call whose id is over a second old has that mark. And code on large values may take its call's whole timeout, so 4 s showed nothing.

## Fix

A run on large values carries the time that its call has left. A retry waits for the earlier run, as other copies do, until that has taken the longer of the two runs' times. So no call is failed by its own run, nor by one
that its own timeout allows. The time is counted in the engine's looks, so [a pause](pause-fails-requests.md) adds nothing. Lambdas follow the same rule, and small values keep the 4 s.

| Option | Why not |
|---|---|
| Mark only true retries | A caller's id does not say whether it has been tried, and the retry of a slow run would still fail |
| Never fail a run on large values | The retries of a function that hangs would end as unknown for ever |

These were weighed and not built.

## Cost

The retry of a function that does hang on large values fails later, after up to one timeout, and holds its keys meanwhile. A timer fires four times a second for as long as a run hangs.

## Tests

In `SlowCodeTest`, `norOneWhoseIdIsOldEnoughToBeARetry` and `aRetryWithMoreTimeWaitsForTheRunOfItsFirstTry` failed before, and `theRetryOfOneThatNeverReturnsFails` guards the other side.
`SideThreadTest.aRetryFailsOnlyOnceTheRunHasTakenWhatEitherMay` has the rule.
