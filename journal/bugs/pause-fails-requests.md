# A pause made sound requests fail for good

A model-run test of the core found it, with `PauseFailsSoundRequests`. A job paid all players under one id, and was paused for 4.5 s. Other players' requests, whose function had not run, ended as
"does not return". That was committed as their outcome, so they could never be paid.

## Cause

`SideThread` timed a run by the clock, so a pause of the whole process counted as a hang. And it knew the retry of a hung run by its id alone, although an id names another request on each key.

## Fix

The engine looks at a run every 250 ms, and the run hangs after 16 looks. A pause of any length delays one look. A retry is known by its id and its first key, which is the same whichever key leads the transaction.

A function that really takes over 4 s while its member runs still counts as hung, as the guide says.

## Cost

A timer fires four times a second during a long run. A function that hangs on many keys under one id now leaves a thread behind for each, up to the limit of eight, where it left one.

## Tests

`SideThreadTest.pausesOfTheProcessAreNoHang` and `aRunThatHangsFailsItsOwnRetryAndNoOtherKeysRequest`. Both failed with the old code.
