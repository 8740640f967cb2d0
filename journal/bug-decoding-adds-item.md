# A build whose decoding added an item stored it

**Found by** a model-run test of the clients, with `OldBuildAddsItemOnDecoding`. An old constructor added a missing starter sword, so each sword that the new build traded away came back.

**Cause.** The check asked only that all that is stored be given back. That suits an object, which may have gained a field, but not a collection.

**Fix.** A list, set, array or map must have no more elements than are stored. An object that is written as an array still may.

**Cost.** A class that merges new defaults into a stored map, or pads a list, writes no more once it has read such a value, until it lists that field in `@Retired`. Its reads still show the added elements.
The first fix refused the read too. But 0.6.0 read those values, and a stricter codec must still read what is stored, so they now count as having unknown fields.
A model-run test of the fix then showed a wallet that fills a new currency with 0 (`ZeroFilledWalletUnreadable`). Such padding now counts as no change, and has a row in `anotherSpellingIsTheSameValue`.

**Test.** `ReproductionTest.whatDecodingOnlyAddsToIsReadButNotOverwritten`. Its three cases failed before the first fix.

**Still open in part.** A model-run test of the last fix found two more cases, which 0.7.0 has too. An item with a random id is excused as a field that varies (`AddedItemWithFreshIdIsStored`); no excuse should cover growth.
A map's entry whose value is an empty list counts as padding (`AddedItemWithoutRunesIsStored`). Seen once, with no program: additions to a `JsonNode` or a `@JsonAnyGetter` map are stored, and one at a list's front is unreadable.
