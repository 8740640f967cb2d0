# Commands misjudged a key whose row was purged

**Found by** model-run tests of the operator's tools. In `EraseSaysNothingWasErased`, `erase` dropped ten records and said that there was nothing to erase. In `F98`, `restore-key` said that a deleted key "has been written since".

**Cause.** A row without a value is purged with its receipts, while history, feeds and timers stay. `erase` went by the row alone. And a key with no row has the store's floor for its version, which rises whenever another key is purged.

**Fix.** `erase` looks for records and timers, and has the outcome `past-erased`. Feeds cannot be searched by key, so it never claims that they held nothing.

A restore of a purged key goes ahead if the key's newest record is no later than the caller's version. The caller claims the key, which fixes its version, looks at the history again, and then asks the owner for exactly that version.
The first attempt let the owner pass any lower version, and [brought erased data back](stale-restore-of-purged-key.md). Now the owner's check is untouched, so an older caller gains nothing, an erasure is a later record, and a key with no record left is refused.

**Cost.** Two more reads for `erase` of such a key. A restore of one moves it to the caller.

**Tests.** `PurgedKeyTest.eraseSaysThatItErasedTheHistory` and `thePurgeOfAnotherKeyIsNoWriteOfThisOne` failed without their fixes. The case after the latter guards against the first attempt.
