# An import swelled history, and named strangers as partners

**Found by** a model-run test of the servers and tools (`ImportSwellsHistory`). Each imported line left about 9 KB of history, which named some sixty unrelated keys as partners. `History.restore` then refused to take a player back to before the import.

**Cause.** An import writes up to 61 lines in one transaction, with its marks of progress. Each record lists its transaction's other keys.

**Fix.** That transaction's records and changes name no partners. Its argument is only a mark, so an erasure has nothing to find through them.

**Cost.** None. Records that earlier imports wrote stay as they are.

**Test.** `OperatorsValuesTest.anImportedKeyHasNoPartnersAndCanBePutBack`.
