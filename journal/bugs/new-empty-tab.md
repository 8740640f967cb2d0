# A new enum constant with an empty list stopped all writes

**Found by** a model-run test of [the fix for added items](decoding-adds-item.md), with `NewEmptyTabFreezesTable`. A constructor gave each constant an empty list. The build that added a constant could write no stored value. No release has it.

**Cause.** An empty list had ceased to count as padding, since under a key such as "sword" it is an item.

**Fix.** That part is undone: an empty list, map or text is padding again, except in a set.

Allowing it only under an enum's keys was tried, and passed the program. But it still stopped a class that pads with `""` or under keys of text, which is plain use.

**Cost.** A class for which an empty list is an item stores it, as in 0.7.0. Its bytes are those of padding, so no check tells them apart. `AddedItemWithoutRunesIsStored` shows it, and is expected to fail.

**Test.** `ReproductionTest.anEmptyListOrTextIsPadding`, which failed before. The row `Runeless` of `whatDecodingOnlyAddsToIsReadButNotOverwritten` went with the undo.
