# Nine bytes in a result hid a write from history and feeds

**Found by** a model-run test of the core, in 0.9.1: `ResultHidesWriteFromHistory`.

**How it showed.** An `update` stored the blob `00c4f1e09b7d52a6e3`. It was in neither history nor changes, `outcomeOf` said `REFUSED`, and the key's earlier history could no longer be listed.

**Cause.** Those bytes are the result of a `compareAndSet` that found another value, and `Receipt.effect` looked for them in every call's result.

**Fix.** If an update or a procedure returns them, the owner keeps them in the receipt behind the header of a time to live. An update's result may have that header anyway, so every reader strips it, and no user's bytes can start with it.

| Other way, not built | Why not |
|---|---|
| Let only the recorder go by the kind of call | `outcomeOf` and erasure would stay wrong |
| Store a mismatch as a refusal, and drop the rule | Stored mismatches would read as applied |
| Mark the receipt | A fingerprint has no free bit, and both stores apply the rule when they erase |
| Refuse those bytes | It would reject a value that is legal today |

**Cost.** One comparison of lengths for each write. A record that 0.9.1 left out cannot be made up.

**Test.** `ReceiptOutcomesTest.aResultThatLooksLikeAFailedSwapsIsAppliedAndRecorded`.
