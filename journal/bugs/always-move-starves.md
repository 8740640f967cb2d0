# Writes starved under `ALWAYS_MOVE`

The simulation and a model-run check found it, and `AlwaysMoveStarves` showed it. With no fault, two members' slow lambdas timed out, and a write under a caller's id chased its key until its deadline.

## Cause

A move voids a lambda's reservation and a look-up of a receipt. Each new try moved the key, and so voided the rival's.

## Fix

Such a move waits while a lambda's result may still come, or a job is away for a look-up or a loan. The key's queue goes on meanwhile, so nothing waits for the move. Moves for any other reason are as before.

## Cost

Under that policy a busy key moves less often.

## Tests

`AlwaysMoveTest` has one for each. Both failed before.
