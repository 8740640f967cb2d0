# An emptied coordinator asked replaced peers

**Found by** a model-run test of the servers, with `WipedCoordinatorAsksReplacedPeers`. After `set-partitions` and two replacements, the third coordinator was started empty and never became ready.

**Cause.** It started the added partition with the replicas that were logged when that was added, and `replace` does not log them again.

**Fix.** The same as for [a partition that never had a leader](replace-waits-for-unborn-partition.md): the lease group's present servers count. Logging the map again would not have mended clusters that were replaced earlier.

**Test.** `AddedPartitionsTest.anEmptyCoordinatorCopiesThemFromPeersThatCameLater`.
