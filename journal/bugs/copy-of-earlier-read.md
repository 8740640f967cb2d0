# A copy of an earlier read lost its new fields

**Found by** a model-run test of the clients, with `RenamedPlayerLosesNewField`. An old build read a player, put a copy under another key and deleted the first, and 500 gems were gone. The manual listed the same loss, for copies of numbers alone and for Protocol Buffers, as a limit.

**Cause.** A copy was recognised only by a string or list that it shared with the original, and not at all if both were whole values.

**Fix.** [One rule](../values/unknown-fields.md) replaces the carrying of unknown fields. A process that has read such an object writes and deletes nothing of its type.

**Cost.** That lasts until the process restarts, and covers every key of the type.

**Test.** `GeneratedModelsTest`'s "copy", of which 77 of 150 in JSON differed from the new build's on 0.6.0. `TwoBuildsTest.anOldBuildThatHasReadTheValueNeitherCopiesNorDeletesIt` and `ProtobufCodecTest.norDoesItWriteAMessageOfATypeThatItHasReadInPart` failed there.
