# A key that was released by a member cut off from its partition could not be written

A model-run test of the core found it, with `ReleasedKeyStaysWithCutOffOwner`. The member had lost its link to the coordinator that led one partition, and kept its lease.

## Cause

The release never arrived, so the directory went on naming that member. It answered pings, and tried to take the key again for each call, over the same dead link.

## Fix

`Directory` keeps the epoch of each release until it is answered. If taking such a key is 500 ms late, the member offers that epoch to a caller, as in any move. It has stopped serving the epoch, which is all that an offer promises.
This covers evicted and recalled keys too.

Having callers treat the member as silent would end in a recall that it cannot answer, and so cost it its lease and all its other keys.

## What is left

A member that never heard of its grant, because the link broke between the request and the reply, has no epoch to offer.

## Test

`StrandedKeyTest.aKeyWhoseReleaseCannotReachTheDirectoryGoesToItsNextCaller`, which failed before.
