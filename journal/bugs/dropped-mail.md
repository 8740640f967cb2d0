# A dropped mail was judged by the class of one that stayed

**Found by** a model-run test of [the fix for retired lists](retired-list-hides-field.md), with `DroppedMailFreezesTable`. Two subtypes each had a `reward`, of different classes. Once a constructor had dropped one, the process wrote no inbox. No release has it.

**Cause.** `UnpairedFields` pooled the fields of all stored elements by name, and knew only the classes of those that stayed.

**Fix.** It passes over a stored object whose type id no remaining object has.

**Left.** Subtypes whose id is no field, as with `WRAPPER_ARRAY` or `DEDUCTION`, are still pooled. An element that a retired field converts to another subtype counts as dropped.

**Cost.** None.

**Test.** `ReproductionTest.aDroppedElementIsNotJudgedByTheClassOfOneThatStays`, which failed before.
