# A long refusal on many keys cost its member the lease

**Found by** a model-run test of the core (`LongRefusalCostsLease`). A transaction on 64 keys refused with a reason of 1.1 MB, under a caller's id. The commit had 70 MB, and each retry cost the lease again.

**Cause.** Each key keeps a caller's receipt. A result was counted for each key, but a refusal only once.

**Fix.** A refusal counts for each key against the 16 MiB of a transaction. A longer one becomes a failure that names the limit, and changes nothing either.

**Cost.** A refusal on 64 keys may have 256 KiB, where one without an id could have 4 MiB.

**Test.** `OversizeTransactionTest.aRefusalCountsForEachKeyThatKeepsIt`.
