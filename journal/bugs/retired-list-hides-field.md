# A retired list hid its elements' new fields

**Found by** a model-run test of the clients, with `RetiredListHidesNewField`. A class dropped run-out items as it decoded its bag, and so listed `bag` in `@Retired`. Once one had run out, an old build stripped the enchantments of all others.

**Cause.** Unknown fields were found only in elements that had been paired. A list or map of another size failed before any was, and `@Retired` excused that failure.

**Fix.** Where a retired field is not given back, `UnpairedFields` compares all stored objects of one path with the classes that decoding has put there. A dropped element may be of another subtype, so its siblings' fields count as known.
Asking whether any class of the value knows a name would have been shorter, but would take an item's new `level` for the player's.

That hid a new field with the name of a sibling's, until [a later fix](retired-list-sibling-field.md).

**Cost.** A retired field whose stored elements have fields that their class has lost must now list those too, as it already had to while its size stayed the same.

**Test.** `ReproductionTest.thatDoesNotRetireTheUnknownFieldsOfItsElements`, which failed before.
