# `clear` said "not applied", and went on deleting

**Found by** model-run tests of the core: `InterruptedClearDeletesLaterWrites` and `UnappliedClearDeletesKeys`.

**How it showed.** An interrupted `clear` threw `NotAppliedException`. Its deletes landed two seconds later, and removed newer, acknowledged writes. After a minute of faults it threw the same, with thousands of keys gone.

**Cause.** The exception of one step, a wait or a page of keys, was passed on as the outcome of the whole call. Nothing waited for the deletes that were under way, up to 4,096 of them.

**Fix.** `Clearing` waits for them however it ends. `call/Steps` decides the outcome: once a delete has landed or has ended as unknown, every failure becomes `OutcomeUnknownException`. Its `retry()` clears the table again.
`PartlyAppliedException` was the other candidate, but it promises to name each key that is left, and `clear` has not read them.

**Test.** `EveryChangeTest`, for `Table.clear`.

**Cost.** An interrupted `clear` takes up to one timeout to end.
