# A creator's second run took the stored objects

**Found by** a model-run test of [the fix for shared constants](decoding-writes-into-constants.md), with `SecondRunOfCreatorLosesGold`. A factory adopted the items that had no owner. They stayed with the twin that decoding throws away, so a confirmed sale paid nobody.
A factory that took the leader off its list made a value of 0.9.1 unreadable. No release had this.

**Cause.** Both runs of the creator got the same arguments.

**Fix.** The twin gets deep copies. They follow only the fields that must read back, since a `transient` one may lead to the whole program.

The same test showed, with `ReadStillWritesIntoConstant`, two writes that the first fix had missed. `@JsonMerge` filled the static values of a map that was itself new, and a holder set a constant's `@JsonBackReference`. Both are now copied first.

**Cost.** A creator that runs twice also has its changeable arguments copied, collections by their serial form. That is slow for large values; not measured.

**Test.** The last three cases of `SharedObjectsTest`, which failed before.
