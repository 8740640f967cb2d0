# A large set whose items refer to their holder hung a command

**Found by** a model-run test of [an earlier fix](noise-in-large-set.md). Comparing two decodings of 15,000 items took 13 s.

**Cause.** Elements are paired by a digest of two levels. For each item, that went through its holder and all of the set again.

**Fix.** One pairing digests each container once. The same comparison took 0.4 s.

**Test.** `ExcusedStateTest.aHolderThatEachElementRefersToIsNotWalkedForEach`, which counts walks, and failed before. **Cost.** A small map for each pairing.
