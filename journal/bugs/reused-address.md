# A shard at a reused address split transfers

**Found by** a model-run test of the servers, with `ReusedAddressSplitsTransfers`: 1000 + 1000 became 972 + 1030. That `Abandon` names no group was found by reading the code.

**Cause.** A shard kept the addresses of its start, and no call said which group it was for. A shard at a dead server's address said that it led, and answered `Resolve` for
another home with "aborted". `Poll`, `Finish`, a scan, and a move's `Page`, `Adopt` and `Abandon` were taken in the same way. A shard also took a map of the partitions for one of the shards.

**Fix.** Every `Request` and `Probe` names its group, and each server refuses another's before it looks inside. Only an attempt's home answers `Resolve`, whoever asks.
A map of the other tier is ignored. [The design](../replication/following-replace.md) has the options.

**Cost.** One byte and one small object for each call to a server; not measured. Level 0.7 on the wire. Calls from or to an earlier release have no name.

**Tests.** With the three checks taken out, all of `WrongShardTest` failed, and `ReplaceTest`'s `transfersStayWholeWhenAShardLeadsAtTheAddressThatAnotherHad` and
`aSealedSourceTakesNoOtherShardsWordThatItsRangeWasNotAdopted`, in which the `Abandon` does reach the wrong shard. The simulation failed at seed 31, with a call that never ended.
