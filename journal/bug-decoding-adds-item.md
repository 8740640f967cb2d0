# A build whose decoding added an item stored it

**Found by** a model-run test of the clients, with `OldBuildAddsItemOnDecoding`. An old constructor added a missing starter sword, so each sword that the new build traded away came back.

**Cause.** The check asked only that all that is stored be given back. That suits an object, which may have gained a field, but not a collection.

**Fix.** A list, set, array or map must have no more elements than are stored. An object that is written as an array still may.

**Cost.** A class that merges new defaults into a stored map, or pads a list, cannot read the values that it would change until it lists that field in `@Retired`. The manual had always said so.

**Test.** Three new rows of `ReproductionTest.whatDecodingWouldChangeIsNeitherReadNorOverwritten`, which failed before the fix.
