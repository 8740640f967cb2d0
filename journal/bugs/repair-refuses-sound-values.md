# The repairs' new check refused sound values

**Found by** a model-run test of [that check](repair-sets-held-field.md). No release had either fault in a restore.

`KilledMemberMakesImportDropLines`: an instance was killed as an import began to fill a new field. The census counts silence as lacking the field, so lines were called bad until its lease had ended, and no rerun wrote them.
That suits a write, which is repeated, but an import passes a bad line for good. `CensusCall` now gives only a member's own answer as a reason. It waits out silence, and at its timeout the call is not applied.

`RestoreRefusesOwnValue`: an empty `Optional` as a whole value, an enum that is stored as an object, and an unwrapped list of one object could not be restored. The check took no `null` for a whole value, and called every name unknown in an object
whose names the entry does not list. Each build now tries whether it reads `null`, and such objects pass. The generated classes had none of the three.

**Cost.** A repair that sets a held field waits for a dead member's lease to end.

**Test.** `ValueCheckTest.whatABuildWritesPassesInAnyShape`, and the first program.
