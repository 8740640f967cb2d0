# Three kinds of stuck look-up kept a key at an owner that had lost its store

A model-run test of the core found them, as the rest of [an earlier bug](owner-without-store-keeps-key.md). Others' writes should wait for 2 s, and the key should then move.

| Program | Before | Cause | After, in three runs |
|---|---|---|---|
| `TransferNeverLeavesCutOffOwner` | No success in 45 s | Only a look-up on the job's own key was timed, and here only a borrowed key needed one | 2.9 s |
| `ShortTimeoutNeverLeavesCutOffOwner` | No success in 45 s | A look-up was late after 500 ms, and the call had ended by then | 2.7 to 2.8 s |
| `UpdateWaitsTwoTimeoutsForCutOffOwner` | 20 s | A lambda's result waits at the head of the queue. Its timer fired once, and the move waited for that queue to pass | 2.0 to 2.3 s |

## Fix

A job's look-ups have one timer, which runs until all are answered and names a shard that owes an answer. A job that expires before then reports its wait too, so short calls add up.
The timer of a job at the head of the queue fires again every 250 ms, and the key goes to a member whose latest message wants it, as for a stuck commit. Such a move does not wait for the queue.

## Cost

If a borrowed key's shard is down, a transaction under an id can move its lead, as its commit would have. Two calls that expire during their look-ups, over 2 s apart and with no answer from that shard in between, can move a key needlessly.

## A fourth kind, fixed later

A caller that has not registered a procedure which the owner has wanted the key only when it sent a call again, after 1 s. With a shorter timeout it never did. To want it from the start would draw keys to members
that cannot run their procedures, with no fault. So it wants it for 2 s after any of its calls has run out of time at that owner. `HurriedOldBuildTest` has the case.

## Tests

`StrandedKeyTest.itDoesSoWhateverTheCallsKindAndTimeout` and `soDoesItIfOnlyABorrowedKeyNeedsALookUp`. All six cases failed before.
