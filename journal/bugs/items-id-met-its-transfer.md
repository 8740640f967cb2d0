# A write under an item's id heard its transfer's result

**Found by** a model-run test of feeds: `ItemsIdSkipsWriteToPartner` and `FailedEncodeUsesUpItemsId`. A consumer paid a bonus to each seller under the sale's id. All 20 calls returned, and none ran.

**Cause.** The library's id from a record lost its mark at the gate. From there on it passed for the retry of an unknown outcome, and everything that holds of such a retry was assumed of it:

- The transfer's own receipt, which has no fingerprint, answered it. That receipt is on one of the transfer's keys until it is settled, and in the stored row for longer.
- A codec's failure left a receipt.
- After an erasure, any `put` under it heard that it had succeeded.
- The transfer's own retry could meet the bonus's receipt on its other key first, and hear that outcome. So could `outcomeOf`.

**Fix.** The stamp keeps the mark, and the owner is told. `Stamp.hasOwnId` replaces `generated()` wherever one request for an id was assumed.
If one of its keys has the recorded write's receipt, the call's is filed beside it, under an id with one more bit. The same commit archives the first, so that no settling can hide the way to the second.
Among a transaction's keys, its own receipt decides. That has no fingerprint, or says in its last byte that a retry left it; the first fix missed the second kind, and called the bonus reused (`RetriedSaleStopsBonus`).

| Other option | Why not |
|---|---|
| Turn the id into a caller's name at the gate | Three lines, and right in every other way. But 0.10.0 files the same call under the plain id, so an item that is repeated across a roll or a rollback would be paid twice |
| Replace the transfer's receipt | PostgreSQL keeps the first receipt of an id, and the transfer's caller may still need it |
| Refuse the call | It would depend on whether the receipt had been settled, and would stop that part of the feed |

**Cost.** None for other calls. Under the library's id, a retry that finds a receipt with a fingerprint now waits for its other keys' look-ups too.

**What is left.** An owner or a caller of 0.10.0 or earlier still loses such a write.

**Test.** `IdFromRecordTest`: 11 of its 17 cases failed without the fix. The others have the receipt on the transfer's other key, or ask in the lucky order.
