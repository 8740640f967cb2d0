# Commands misjudged a key whose row was purged

**Found by** model-run tests of the operator's tools. In `EraseSaysNothingWasErased`, `erase` dropped ten records and said that there was nothing to erase. In `F98`, `restore-key` said that a deleted key "has been written since".

**Cause.** A row without a value is purged with its receipts, while history, feeds and timers stay. `erase` went by the row alone. And a key with no row has the store's floor for its version, which rises whenever another key is purged.

**Fix.** `erase` looks for records and timers, and has the outcome `past-erased`. Feeds cannot be searched by key, so it never claims that they held nothing.
A restore accepts a higher version if the key has no value, no request has run since its row was made, and the history has no later record.

**Cost.** Two more reads for `erase` of such a key. An owner of 0.9.1 still refuses that restore.

**Test.** Two of `PurgedKeyTest`'s three failed without the fix. The third guards the later record.
