# A fresh retry ran again after a restore

Found by a model-run test of PostgreSQL. In `FreshRetryRunsAfterRestore` an order that a restore had lost ran again with another result, where the manual promises "unknown".

**Cause.** An owner looks up an id under 30 s old only if the key's ledger says that it may be archived. The restored ledger knew nothing of the new horizon.

**Fix.** A ledger that is loaded under a horizon which reaches into those 30 s takes it in. It is then part of the ledger's bytes, so it follows the key through loans and while the key is packed.

**Cost.** A key that is loaded in the first 31 s after a restore looks up callers' ids for the retention time, as any key does that has archived one. Other loads compare two numbers.

**Test.** `RestoreTest.aRetryWhoseReceiptWasLostIsUnknownHoweverFreshItIs`; without the fix the retry ran. `LedgerTest` tries each moment of the minute after a restore.
