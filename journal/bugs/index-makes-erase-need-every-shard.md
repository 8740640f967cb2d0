# An index made `erase` need every shard

Found by a model-run test of indexes. In `IndexMakesEraseNeedEveryShard` one shard was down, and `erase` on the other ended as unknown, though history and feeds had never been used.

**Cause.** An index is stored as a setting of history. A shard that had any setting told the member that other shards may have records to erase.

**Fix.** The shard leaves indexes' settings out of that answer.

**Cost.** None.

**Test.** `EraseBesideIndexTest` fails without the fix.
