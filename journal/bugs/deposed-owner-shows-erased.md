# A deposed owner returned erased data, and said that it owned the key

Found by a model-run test of the core. In `DeposedOwnerShowsErasedData` an owner was cut off from the coordinator, and another process took its key and erased it. A retry at the old owner returned the erased value 5 s later.

**Cause.** A retry was answered from the ledger in memory, and `owner` from a loaded entry. Neither looked at the lease.

**Fix.** A ledger answers by itself only under a lease. Otherwise, and for a borrowed key, the answer waits for a commit, which fails if there has been another owner. Without a lease `owner` asks the directory.

**Cost.** One commit for such a retry. `owner` fails while the coordinator is down, also for the member's own keys.

**Test.** `ReadOrderTest`. Without the fix the retry returned the erased address, and `owner` said that the key was local. A first form of the retry's test, under a caller's own id, passed without the fix and was replaced.
