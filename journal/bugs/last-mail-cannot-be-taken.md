# An empty `subList` was refused for no reason

**Found by** a model-run test of the fixes to values, with `LastMailCannotBeTaken`. A bean that takes its first mail with `subList(1, size)` could not take the last, if it had another list of that type. No release had this.

**Cause.** An empty view has no element by which to find the list behind it, so [a fix](empty-and-descending-views.md) held any list against it that could be.

**Fix.** That part is undone: an empty `subList` is accepted, as in 0.7.0. The refusal hit ordinary code for good, and only on some data. The older bug loses no element, and needs a program that keeps an empty window on a list in order to add through it later.

**Why not both.** The two views answer every method alike that changes nothing. Only a list's count of changes links it to a view. Raising the other list's (`trimToSize`) breaks the caller's iterators over it. Raising it through the view (`clear`)
breaks every other view of the list behind it, as when a program cuts one list into a full and an empty page.

**Left.** An empty `subList` of a list in the same value reads back as a list of its own. The program `EmptyViewReadsBackSeparate` shows it, and is expected to fail.

**Test.** `UnseenStateTest.aViewOfSomethingElseIsAnOrdinaryCollection` has its row again, which failed before. `soIsOneThatIsEmptyOrRunsBackwards` has lost the three rows that demanded the refusal.
