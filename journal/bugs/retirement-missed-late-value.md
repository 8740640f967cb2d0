# `schema --retire` could find no key although one had just been set

**Found by** a model-run test of the servers, as a lead from the code.

**Cause.** It scanned the values, listed all timers, and only then held the field. The manual takes "no key" as the sign to roll back.

**Fix.** A run that has found no key, and began with the field not held, scans again after the hold. The hold cannot come first, since it gives up a field that has been retired before.

**Test.** `SchemaCommandsTest.aRetirementThatFindsNoKeyHasLookedAfterTheHold`, which failed before. **Cost.** A second scan in that one case.
