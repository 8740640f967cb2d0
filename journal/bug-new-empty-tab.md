# A new enum constant with an empty list stopped all writes

**Found by** a model-run test of [the fix for added items](bug-decoding-adds-item.md), with `NewEmptyTabFreezesTable`. A constructor gave each constant an empty list. The build that added a constant could write no stored value. No release has it.

**Cause.** An empty list had ceased to count as padding, since under a key such as "sword" it is an item.

**Fix.** Anything empty is padding again in a map whose keys are an enum's. Other maps and lists stay strict.

**Cost.** A class for which an empty list under a constant is an item stores it, as 0.7.0 does, and as one does for which a 0 is an item.

**Test.** `ReproductionTest.anEmptyListUnderANewEnumConstantIsPadding`, which failed before.
