# A set read back unable to find its elements

**Found by** a model-run test of the clients, with `BackReferenceSetDuplicatesItem`. An item's `hashCode` covered its owner, which Jackson sets after it has filled the set. A trade's `remove` found nothing, and both players had the sword.

**Cause.** The check only iterated over both sets.

**Fix.** A set or map that is read back must find its own elements or keys, if the written one does. Values that are stored already still read, and can be written as they are, since their decoding does not find its elements either.

**Cost.** One look-up for each element that is no scalar, at each write. Not measured.

**Test.** `UnseenStateTest.aSetMustReadBackAbleToFindItsElements`, which failed before the fix.
