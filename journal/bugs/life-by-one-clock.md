# One member's clock let erased arguments stay

**Found by** a model's reading of the code (J74). A key's life was dated by the later of two clocks. If a member's was ahead and a shard then lost that erasure, the next life was lower, and `erase` left the arguments of the lost one.

**Fix.** It is dated as history is, by the coordinator's clock. **Cost.** None in speed. A member's right clock no longer makes up for coordinators whose clocks are behind after such a loss.

**Test.** `ErasureAfterLossTest.aLostErasureWhoseOwnersClockWasAheadKeepsNoArgument` failed without the fix. The case with wrong coordinators is expected to fail, and shows only the order of the two lives.
