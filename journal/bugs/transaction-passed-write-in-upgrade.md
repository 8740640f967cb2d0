# A transaction passed an earlier write at an owner of 0.10.0

**Found by** a model-run test of the core: `TransferPassesEarlierWriteInUpgrade`. In a rolling deploy, 317 of 2,400 transfers under callers' ids ran out of order, and 79 of 400 keys ended stale.

**Cause.** Such a write is copied without its kept call for an older owner. The copy used a constructor that leaves out the writes which it follows on its other keys.

**Fix.** The copy keeps them. **Cost.** None.

**Test.** `ForwardTest.aWriteUnderACallersIdKeepsItsOrderAtAnOlderOwner`.
