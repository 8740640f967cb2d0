# Keys that had just been written could not be while the coordinator was down

A model-run stress test found it, with `CoordinatorDownFailsWrites`.

## Cause

Since 0.5.0 a write to a key with no owner need not take it. The member then forgot the key, and needed the directory for its next write.

## Fix

The directory's word that a key is vacant up to an epoch stays true. A member remembers that epoch for the last 4,096 such keys. If the directory is away or 500 ms late, it stands in at that epoch, as it does for a key that it was just handed.
If another member has claimed the key since, the store refuses the claim, and the call waits for the directory as before.

Taking every written key again would bring back a grant and a claim for each key that is used once.

## What is left

A key with no owner that this member has not written of late still needs the coordinator, and so does a transaction that must borrow such a key.

## Test

`OutageScenarioTest.aKeyThatWasWrittenWithNoOwnerIsStillWrittenOnceTheCoordinatorHasGone`, which fails without the fix.
