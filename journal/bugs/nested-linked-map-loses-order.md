# A sorting mapper reordered a nested LinkedHashMap

**Found by** a model-run test of the clients, in 0.9.1: `NestedLinkedMapLosesOrder`.

**How it showed.** With `ORDER_MAP_ENTRIES_BY_KEYS`, a map that was declared as a `LinkedHashMap` in a list, or as the whole value, was stored sorted. As a field it was refused.

**Cause.** `Comparison` asked only a field's raw class whether it declares an order.

**Fix.** It notes each set or map whose order of insertion changed. If there is one, `DeclaredOrder` follows the declared types from the codec's own, through elements and type variables, and the write is refused.
Going by the object's class would be simpler, but would refuse every field of type `Map`, which Jackson fills with a `LinkedHashMap`.

**Cost.** A second walk over a value that its mapper reorders. Other writes pay nothing.

**Test.** `UnseenStateTest.aDeclaredOrderCountsWhereverItsMapIs`.
