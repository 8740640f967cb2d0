# A stale swap missed a stored field of a list's subclass

**Found by** a model-run test of 0.11.0's clients, with `StaleSwapOfListSubclass`. A deposit of 400 gold was lost, and another request under a used id heard that it had succeeded.

**Cause.** A collection whose own fields were all `transient` was compared by its elements alone, though accessors stored one of those fields.

**Fix.** The fields that a class adds to one of the JDK's collections are compared as any object's are. A receipt's digest of such an argument no longer counts as whole.

**Left.** A collection that keeps its elements itself, as a subclass of `AbstractList` does. Its `transient` fields may be its hash table, which differs between equal values, so that no swap would succeed.

**Test.** `ExcusedStateTest.soItDoesInASubclassOfAList`, which failed before; for the retry, the program. **Cost.** A swap of such a value with other bytes encodes both once more.
