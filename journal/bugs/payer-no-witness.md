# A member was no witness of its transaction's other shards

**Found by** a model-run test of the servers, with `PayerIsNoWitnessOfOtherShard`. All store servers died just after a transfer, and one shard's disks all came back without it. The payer still ran, yet that shard served, and 500 gold were in both keys.

**Cause.** A commit that spans shards is answered by its home alone, with the home's [mark](../replication/witnesses.md). The other shards' marks were only in servers' memory, for up to a second.

**Fix.** Just before it answers, the home sends the member the marks that came with the votes, in the message that already carries marks to the coordinators. The member tells them like its own.
One from another leader than the member last heard is kept beside its own, and never in its place, since that may be the evidence of an earlier loss. Only members take them: a server that did would echo the coordinators' marks for ever.

**What is left.** A member whose call another member committed holds no mark of that commit; the one that committed it does. A commit that is sent again after it has ended is answered with the home's mark alone.

**Cost.** One small message for each commit that spans shards. Members before 0.7.1 are sent none.

**Test.** `WitnessedLossTest.aMemberIsAWitnessOfEveryShardOfItsTransaction`. Without the fix the other shard served. Its first form passed, since the coordinator remembered a later term.
