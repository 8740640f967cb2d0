# An old build could not read a set whose elements differ only in a new field

**Found by** a model-run test of suspected bugs, with `OldBuildCannotReadGrownSet`.

**Cause.** Without the field the two swords are equal, and a set that loses an element fails its read.

**Fix.** If an element was read in part, the set keeps them all, so that two swords count as two. It cannot be changed, and no write of it reads back. Showing one sword would have been a wrong answer.

**Left.** A field that is declared as a `HashSet`, a mutable set inside another collection, and a constructor that copies the set cannot hold both. Those reads still fail.

**Test.** `DeployTableTest.aSetWhoseElementsDifferOnlyInANewFieldIsReadInPartWithAllOfThem`, which failed before. **Cost.** None.
