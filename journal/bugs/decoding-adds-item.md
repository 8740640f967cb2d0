# A build whose decoding added an item stored it

**Found by** a model-run test of the clients, with `OldBuildAddsItemOnDecoding`. An old constructor added a missing starter sword, so each sword that the new build traded away came back.

**Cause.** The check asked only that all that is stored be given back. That suits an object, which may have gained a field, but not a collection.

**Fix.** A list, set, array or map must have no more elements than are stored. An object that is written as an array still may.

**Cost.** A class that merges new defaults into a stored map, or pads a list, writes no more once it has read such a value, until it lists that field in `@Retired`. Its reads still show the added elements.
The first fix refused the read too. But 0.6.0 read those values, and a stricter codec must still read what is stored, so they now count as having unknown fields.
A model-run test of the fix then showed a wallet that fills a new currency with 0 (`ZeroFilledWalletUnreadable`). Such padding now counts as no change, and has a row in `anotherSpellingIsTheSameValue`.

**Test.** `ReproductionTest.whatDecodingOnlyAddsToIsReadButNotOverwritten`. Its three cases failed before the first fix.

**A third fix.** A model-run test of the second found that an item with a random id was excused as a field that varies (`AddedItemWithFreshIdIsStored`), and that an empty list counted as padding (`AddedItemWithoutRunesIsStored`).
Additions to a `JsonNode`, a `@JsonAnyGetter` map or a `long[]` were stored too, and one at a list's front made the value unreadable. The count had been made only where elements were paired, and only for two kinds of container.

`Growth` now counts for every container, and needs no pairing. Inside an excused field it adds up all nodes of one path. Padding is only a null, 0 or false, and never in a set. A list is readable if it has the stored elements in their order.

Counting padding too would be simpler, but would stop every write of a wallet that has gained a currency. So a class for which `"sword": 0` means a sword still stores it. Counting empty lists and texts [was undone](new-empty-tab.md), so `AddedItemWithoutRunesIsStored` is open again.
Additions inside a field that is encrypted as a whole, or to a container that a serializer writes without naming it, are not seen.

Ten more cases of the same test failed before this fix.
