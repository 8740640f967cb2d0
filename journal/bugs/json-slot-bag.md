# Another request passes for a retry by a field that a JSON converter stores

**Found by** a model-run test of the fixes to receipts, as `JsonSlotBagPassesAsRetry`. **Open**, and also in 0.11.0.

**How it showed.** A put of 500 gold under the id of a put of 100 returned, and stored nothing. The gold was a `transient` field of a list of the game's own, which a converter stored.

**Cause.** The comparison sees only the elements of a collection that keeps its own.

**Fix.** None. [The one for own codecs](../calls/fields-of-own-collections.md) left JSON out, and did more harm than good.

**Test.** The program, which is expected to fail.
