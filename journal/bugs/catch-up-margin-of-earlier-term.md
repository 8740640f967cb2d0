# A new replica's margin went by an earlier term's entries

**Found by** a model-run test of the servers, from the code. It was not shown on real servers.

**Cause.** `CatchUpMargin` kept the sizes of its replica's last proposals. After a bulk load under another leader, it would let a new replica join while that lacked 1,024 large entries.

**Fix.** It forgets the sizes when the term changes, and so starts as in a replica that has never led.

**Test.** `CatchUpMarginTest.smallEntriesOfAnEarlierTermAreNoLongerTheLast`.
