# Commands misjudged a key whose row was purged

**Found by** model-run tests of the operator's tools. In `EraseSaysNothingWasErased`, `erase` dropped ten records and said that there was nothing to erase. In `F98`, `restore-key` said that a deleted key "has been written since".

**Cause.** A row without a value is purged with its receipts, while history, feeds and timers stay. `erase` went by the row alone. And a key with no row has the store's floor for its version, which rises whenever another key is purged.

**Fix.** `erase` looks for records and timers, and has the outcome `past-erased`. Feeds cannot be searched by key, so it never claims that they held nothing.

**`F98` is open.** Letting a purged key pass for any lower version [brought erased data back](stale-restore-of-purged-key.md), and was taken out. The refusal changes nothing, and a new look at the key gets past it.

**Cost.** Two more reads for `erase` of such a key.

**Test.** `PurgedKeyTest.eraseSaysThatItErasedTheHistory` failed without the fix. `thePurgeOfAnotherKeyIsNoWriteOfThisOne` shows `F98`, and is expected to fail.
