# A moved message left its new field behind too

**Found by** a model-run test of the clients, with `ProtobufMoveDuplicatesNewField`. `to.set(from.get()); from.set(empty)` turned 500 gems into 1,000.

**Cause.** The message took its unknown fields along, and its key gave them to the empty message as well.

**Fix.** [One rule](../values/unknown-fields.md) replaces the carrying of unknown fields. Both codecs now share it.

**Cost.** Old builds refuse [nearly all writes](../values/unknown-fields.md#what-it-refuses) of values that have a new field.

**Test.** `GeneratedModelsTest`'s edit "move", of which 21 differed from the new build's on 0.6.0, and `ProtobufCodecTest.anOldBuildNeitherUsesNorReplacesAMessageWithNewFields`, which failed there.
