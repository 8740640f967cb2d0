# A view read back as a separate list, and a comparator as another

**Known** since 0.4.1 as a limit, and shown by a model-run test of the clients with `ViewAndComparatorReadBackWrong`. A potion drunk from a hot bar that was a `subList`
of the bag stayed in the bag after a read. A set sorted by gold came back sorted by name.

**Cause.** The JDK's fields cannot be read, so the check passed over what a view shows, and over what `Comparator.comparing` compares.

**Fix.** Java does not hide all that much.

- The JDK's comparators and wrappers are serializable, and their serial form has the functions and collections that they hold. A comparator must be made of the same
  functions. A wrapper must not show a collection or array that is elsewhere in the value.
- `subList`, `keySet`, `values` and `headSet` do not say what they show. One is refused if the value also holds a collection of its family that has its very elements.
- Guava's and Kotlin's views have what they show in a field.

Refusing every view was simpler, but `history = history.subList(0, 10)` is ordinary and right. Changing the user's list to see whether the view follows would be exact, but
another thread may be reading it.

Two leads of the same test are mended with it, which a later test showed with `ByteBufferReadsBackShifted` and `SortingMapperReordersMap`. A `ByteBuffer`'s position and byte order must read back. So must the order of a field that is declared as a `LinkedHashMap` or `LinkedHashSet`, under a mapper that sorts.

**Cost.** Some harmless values are refused: a `subList` beside a list that has the same run of elements, or a comparator that is written out a second time in place of the initialiser's. A value with a wrapper pays one small serialization for it.

**Test.** `UnseenStateTest`. Its four tests of these failed on 0.6.0's code.

## What a check of the fix found

A model-run test of the fix showed two faults in it. With `ManyViewsStallMember`, 6,000 trimmed lists stalled a member, since each view was compared with every collection. With `ConcurrentSetsRefused`,
two sets from `ConcurrentHashMap.newKeySet()` were refused whenever both were empty or shared a string.

`ClosedViews` now hashes each view's run of elements, and passes once over the other collections. A concurrent map's key set names its map. An empty `subList` is accepted, and so are two views that
share only scalars, since ordinary trimming makes both. Overlapping views of scalars in a list outside the value are still not seen. Nor is [an empty `subList`](last-mail-cannot-be-taken.md).
`UnseenStateTest.aViewOfSomethingElseIsAnOrdinaryCollection` has the new cases, and failed before this.
