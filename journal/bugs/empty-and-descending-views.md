# Empty and descending views read back separate, and harmless ones were refused

**Found by** model-run tests of [the last fix](views-and-comparators.md), with `EmptyViewReadsBackSeparate`, `DescendingViewReadsBackSeparate` and `TrimmedListsSharingRecordRefused`. An empty `keySet` beside an empty `HashMap` was refused too.

**Cause.** Four guesses. An empty view showed nothing, or only an empty collection. A view ran backwards only if its class's name said so. Two views that shared a record overlapped. And a hash map's view showed any map with its keys.

**Fix.**

| View | Now |
|---|---|
| Of a hash map | Exact. The map makes each view once, so it is asked for its own |
| A sorted map's range | Exact. Its serial form has the map |
| Other views of sorted or linked collections | Their elements are looked for in both directions |
| An empty range of a list or a sorted set | Refused beside a collection of its family, unless their declared types of element rule that out |
| Two views | Refused only if one has the other inside it, or ends as the other begins |

An empty `subList` of the bag and an empty one of a temporary list answer every public method alike, so one must be refused for the other to be. Three ways to tell them apart lost. Adding an element changes the user's list.
`clear()` on the empty view changes only its list's count of changes, which an iterator shows; but it breaks every iterator and other view of that list. `Unsafe` [was rejected before](../values/read-back.md).

**Cost.** A bean whose list is trimmed by `subList` is now refused while that list is empty, if it has another `ArrayList` of the same type of element. So is an empty `headSet` beside such a `TreeSet`. A copy mends both.
Two trimmed lists are still refused if the record that ends one begins the other.

The refusal of an empty `subList` was [undone later](last-mail-cannot-be-taken.md).

**Test.** `UnseenStateTest.soIsOneThatIsEmptyOrRunsBackwards` and `viewsThatCannotShowTheSameCollectionAreOrdinaryOnes` failed before the fix. `aViewOfSomethingElseIsAnOrdinaryCollection` had required that an empty `subList` of strings beside the bag be accepted,
which is the bug. It now has one of another type.
