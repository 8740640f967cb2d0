# A write in the first second of a coordinator outage lost the key's known owner

A model-run test of the core found it, with `EarlyWriteLosesOwnerInOutage`. A member knew a key's owner, but had not heard from it in the last minute. It wrote the key just as the coordinator died. That write and all later ones failed, while the owner's own succeeded.

## Cause

The member still believed that the coordinator was up, and so checked its hint with the directory. That made an entry, which waited for the answer. Calls ignore the hint of a key that has an entry, and abandoning the entry erased the hint.

## Fix

Once the member knows that it does not hear the coordinator, `Ownership.timeOut` drops such an entry, and its calls go to the hinted owner, as a later first write would have. It does not if that owner is silent, or if the member has an epoch at which it could stand in. The redirect is not marked as confirmed, since only the directory's word ends a circle of hints.

## Cost

The first write waits until the outage is noticed.

## Test

`OutageScenarioTest.aWriteThatAsksTheDirectoryAsItGoesStillReachesTheKnownOwner`, which failed before.

A model-run test of the fix found its price. If the known owner has gone too, a write in the outage's first 1.2 s now ends as unknown, where it was not applied. Later writes always did.
