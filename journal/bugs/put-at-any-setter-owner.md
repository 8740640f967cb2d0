# A new owner ran an old build's put over further fields

**Found by** a model-run test of the clients, with `OldPutAtAnySetterOwner`. A new build kept gems in a `@JsonAnySetter` map. An old build's `put` was acknowledged at a new owner, and the gems were gone.

**Cause.** An owner runs another process's `put` if their models are the same. The model left out such a map, and the elements of an `Iterable`.

**Fix.** A class with either has no model, like one with a serializer of its own. Its `put` runs at the caller, which checks the stored value by its own class.

**Cost.** Such a `put` away from the owner borrows the key. Not measured.

**Test.** `ReproductionTest.norDoesOneThatMayHoldFieldsWhichItsModelDoesNotShow`, which failed before.
