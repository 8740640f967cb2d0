# One slow commit left keys with an owner that had no store

**Found by** a model-run test, as `SlowCommitLeavesKeysAtCutOffOwner`.

**How it showed.** With the store stalling for 0.7 s every 4 s, seven writes in a row to a cut-off owner's key timed out.

**Cause.** After a commit of 0.5 s a member wanted no key for 5 s, not even one that was stuck.

**Fix.** Once its call is overdue it wants the key, if the shard answers its probe and its own writes there are not stuck. See [the design](../overload/reach.md).

**Test.** `UnfitMemberTest.aCallerWhoseCommitWasSlowTakesAKeyFromAnOwnerWithNoStore`, which fails without the fix.

**Cost.** Such a member reads each otherwise quiet shard up to ten times a second while it forwards writes.
