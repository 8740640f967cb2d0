# A key stayed with a member that had never heard of its grant

It was read from the code, as what was left of [the released key](released-key-stays.md), and reproduced in the simulation. The member's link to the partition broke between its request and the reply. It kept its lease, so the directory went on naming it,
and no member could write the key. Callers with a stale hint also waited at such a member for keys that it did not have.

## Cause

The member could offer no epoch, since it knew none.

## Fix

If taking a key is 500 ms late, the member asks a waiting caller to look the key up (`WhoIsListed`, `Listed`). If the directory names the member itself, it offers that epoch to the caller, as in any move. Otherwise it sends its callers to the directory.

That is safe however old the answer is. The member acts only while it is acquiring the key, and so serves no epoch of it. It cancels that request, and any later grant has a fresh epoch.

Asking a follower of the partition would help only if the link to the leader alone had broken.

## Cost

Two messages, at level 0.7.1, and one look-up every 500 ms for each such key that others wait for.

## Tests

`StrandedKeyTest.aKeyWhoseGrantWasLostWithTheLinkGoesToItsNextCaller` and `aMemberThatCannotReachTheDirectoryKeepsNoCallsForAnothersKey`. Both failed before.
