# An old build unset an optional 0

**Found by** a model-run test of the clients, with `ProtobufZeroLosesPresence`. A new build had made a limit `optional` and set it to 0. After an old build's write it was unset.

**Cause.** The check of what parsing gives back passed over a single field that holds its default.

**Fix.** Only a build in which the field has presence stores that, so it now counts as an [unknown field](../values/unknown-fields.md).

**Cost.** A build that takes `optional` off a field cannot write the values in which it is set to its default.

**Test.** `ProtobufCodecTest.anOldBuildDoesNotUnsetADefaultThatANewOneHasMadeOptional`, which failed for four types before the fix.
