# A message's text of "3,4" read as the list 51, 44, 52

**Found by** a model-run test of 0.11.0's clients, with `PackedListReadsTextAsNumbers`.

**Cause.** The entry listed a packed list only under its elements' wire type. The list itself has that of a text.

**Fix.** It is listed under both. In a [payload](zigzag-in-payload.md), texts, bytes and messages are marked too.

**Tests.** `FieldEncodingsTest.aPackedListHasTheWireTypeOfAText` and a case of `EncodingMarksTest`, which failed before. **Cost.** Three bytes for each such field of a payload.
