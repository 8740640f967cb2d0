# Keys under read copies counted as work

A model-run test of the core found it, with `ReadCopiesJamOwner`. A member with `maxInFlight(500)` whose 1,200 keys had read copies could not write a new key, though it had no call in flight.

## Cause

A member takes no key while twice `maxInFlight` keys have a `KeyState`. A shared key keeps its state for as long as anybody reads it.

## Fix

`Agenda` does not count a key while it is shared. Such keys are owned, so `maxMemoryBytes` bounds their number. A write that waits for the copies to end is bounded as a job.

## Test

`ManyCopiesTest`, which failed before.
