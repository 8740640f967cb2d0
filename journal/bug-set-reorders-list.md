# An old build's set reorders a new build's list

**Open.** Found by a model-run test of the clients. A new build turned an `EnumSet` into a list, so that players could order it. An old build changed another field, and the order was gone. A `HashSet`, a `TreeSet` and a sorted `int[]` do the same. 0.7.0 has it too.

**Cause.** The order of a stored array is passed over if it is decoded as a set.

**Why it is not refused.** The same bytes are what a build with a `HashSet`, or with its constants in another order, has stored, and there the order means nothing. A refusal would stop the writes of each class that has made that ordinary change.

**A way, not tried.** Keep the stored order of a set that a write leaves as it is. That would have every write of a class with a `HashSet` trace its value, and the order would still go when the set changes.

**Test.** The program `OldSetReordersNewList`, which is expected to fail.
