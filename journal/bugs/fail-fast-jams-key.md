# One `failFast` write blocked its thread's writes to the key for the whole timeout

A model-run test of the core found it, with `FailFastWriteJamsKey`. With a timeout of 60 s, the thread could not write the key 10 s after its owner had been killed, while all other threads could.

## Cause

A write that ends with a copy unanswered keeps its place in its thread's order until no owner would start that copy. Each copy could start until the call's deadline.

## Fix

A copy of a `failFast` write may start for one lease, or for as long as the call has already waited if that is longer. The place is kept until the last lost copy's time. A living owner
that needs longer answers that the copy has expired, and gets another. With the default timeout nothing changes.

Freeing the place once the key has a new owner would not be safe. The old owner may only have been recalled, and could take the key again for the late copy.

## Cost

A `failFast` write that waits over 3 s in another member's queue loses its place there.

## Tests

`FailFastScenarioTest`. Both failed before. One shows that the late copy does not undo the next write.
