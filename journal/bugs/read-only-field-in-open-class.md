# A new read-only field was taken for an added element

**Found by** a model-run test of [the fix for added items](decoding-adds-item.md), with `ReadOnlyFieldFreezesOpenClass`. A class with `@JsonAnyGetter` gained a read-only field or a type id, and could write no stored value. No release has it.

**Cause.** `Growth` took each name that the class does not read for a key of its map.

**Fix.** The names that it writes, and those of type ids, are the class's own too.

**Cost.** None.

**Test.** `ReproductionTest.aNewReadOnlyFieldOrTypeIdIsNoAddedElement`, which failed before.
