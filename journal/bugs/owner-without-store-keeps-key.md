# An owner that had lost its store kept a key whose writes had request ids

A model-run test of the core found it, with `OwnerWithoutStoreKeepsKey`. Another member retried one deposit for 40 s while the store was healthy.

## Cause

`Mover` hands over a key whose claim or commit is stuck. A write under a caller's id first looks for its receipt, so it never got as far as a commit, and each look-up was given up with its call.
Also, a caller that had not registered its procedure never said that it wanted the key.

## Fix

A look-up on the owned key that is 500 ms late counts as a late commit does. The time is kept for the shard, from the first late request until any answer, so it adds up over calls. After 2 s the key goes to a caller that wants it.
A call that has had to be sent again wants the key whether or not its process has the procedure.

## Cost

If the shard itself is down, such a write can move the key, which then cannot be read until the shard is back. A write with no id always had that effect. Three kinds of look-up were [still not noticed](stuck-look-ups-keep-key.md).

## Tests

`StrandedKeyTest.aKeyWhoseLookUpsAreStuckLeavesItsOwner` and `aKeyWhoseCommitIsStuckGoesToACallerThatLacksTheProcedure`. Each fails without its part.
