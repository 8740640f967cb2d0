# An old build's set reorders a new build's list

**Open.** Found by a model-run test of the clients. A new build turned an `EnumSet` into a list, so that players could order it. An old build changed another field, and the order was gone. A `HashSet`, a `TreeSet` and a sorted `int[]` do the same. 0.7.0 has it too.

**Cause.** The order of a stored array is passed over if it is decoded as a set.

**Why it is not refused.** The same bytes are what a build with a `HashSet`, or with its constants in another order, has stored, and there the order means nothing. A refusal would stop the writes of each class that has made that ordinary change.

**Tried, and not kept.** Both were built and run.

| Attempt | Result |
|---|---|
| Note each stored order that a set changes, and write it back where the field has the same elements, as is done for a float's digits | The program passes. But the order still goes once the old build adds a spell. And of two heroes with the same spells, the second gets the first one's order, where today it keeps its own: a new wrong answer. A write cannot tell which copy came from which object. Two cases of `ReproductionTest.anotherSpellingIsTheSameValue` fail too |
| Demand the stored order only of an `EnumSet` or a sorted set, whose order is the same in each process | The old build refuses the value. So does a build that has made a plain set a sorted one, for what is already stored: `SameBehaviourTest.whatWasStoredUnsortedIsSortedOnReading` fails. A `HashSet` would still lose the order |

A fix needs the stored JSON to say whether an order is meant, and what is already stored does not.

**Test.** The program `OldSetReordersNewList`, which is expected to fail.
