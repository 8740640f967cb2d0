# Under load, work left a cut-off member too late

**Found by** a model-run check of recorded calls on PostgreSQL. Four members were under load on a full machine, and one at a time was cut off from the store.

**How it showed.** After 5 of 12 cuts, others' writes timed out, and one key took none for 4.2 s. After 6, a feed's items were late, some until the cut had healed. A second run gave the same counts.

**Causes,** from a build that logged each step of those keys. None is peculiar to PostgreSQL.

| Cause | Fix | Test in `UnfitMemberTest` |
|---|---|---|
| A write that waited for a look-up of its receipt was in no queue. Its key left, and it waited on until it expired | A late look-up watches its key, and follows it | `aWriteThatWaitsForItsReceiptFollowsItsKey` |
| Each new claim, commit or look-up got 0.5 s, though the shard was known to be lost | It gets 125 ms while the shard is late | `onlyTheFirstKeyWaitsUntilItsOwnerKnowsThatItHasNoStore` |
| A member that had been cut off itself would rescue no key for 5 s after it was back. That rule is for a store which answers and finishes nothing | It ends once the shard is back and has finished a write quickly | `aMemberThatHasJustGotTheStoreBackTakesAKeyFromTheNextToLoseIt` |
| The cut-off member's `prefer` followed the key, and took it back from its rescuer | `prefer` waits while its shard is late | `aMemberWithNoStoreTakesNoKeyByPreferringIt` |
| Heirs saved their cursors in each quick round, and the holder's write that hands the parts over lost five races running | Plain saves are half a second apart. A holder that has lost such a race tries again at once, and looks often as soon as its link is in doubt | `aBusyFeedsPartsLeaveAMemberWithNoStoreThoughItIsTheSlowestToSave` |
| For a second after a rescue the old owner sent its own calls to the rescuer as a mere hint. If the key had gone on, they went round, so its worker could not write | The rescuer is asked to find the key | `aMemberWithNoStoreFindsAKeyThatItsHeirHasPassedOn` |
| A small member had evicted the consumer's key. The cut-off worker's write waited 3 s for the vacant key's row, though the key soon had an owner | A member that has lost the shard asks for the grant | `aMemberWithNoStoreWritesThroughTheOwnerThatAVacantKeyGets` |

Each test fails without the fixes, the one on races for one of its four kinds of cut.

| The same check, seed and limits | Cuts | With failed or late writes | With late items |
|---|---|---|---|
| Before | 12 | 5 | 6 |
| With the first five fixes | 12 | 0 | 2 |
| With all | 15 | 0 | 0 |
| In their final form | 12 | 0 | 0 |

In the last run a key took no write for 3.1 s at most, and a consumer's parts had passed on after 2.3 to 3.2 s. On the bundled store, with another seed, it was 3.3 s and 2.3 to 3.5 s, with no violation in 12 cuts.
An earlier run on that store shared its cores with eight simulations and a build. Items were late after 5 of its 12 cuts, and after 2 writes failed. The two writes that were looked at had been refused as overload. The one late item that was traced came after its cut had healed, while parts went back and each save took up to 0.6 s.

**Wrong guesses.** A simulation with random writes and a feed showed none of this in 64 seeds: it had no old ids, no `prefer` and no earlier cut, and its calls took a millisecond. `ALWAYS_MOVE` and a stuck compare-and-set had been suspected, and were not the cause.
The third fix first ignored every wait that a silence explained, and then ended the rule at any quick write. Both moved keys in `SlowStoreTest`, whose store suddenly takes 2.5 s. The table's second and third runs had the first of those forms.

**Cost.** One look at the account of shards for each commit, claim, look-up and question to the directory. `prefer` moves no key while its shard has been silent for 0.5 s. The 2 s of silence leave a write one second of its default timeout, which a starved machine can still use up.
