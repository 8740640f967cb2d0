# A Guava multimap was stored as `{}`

**Found by** a model-run test of the clients, with `MultimapReadsBackEmpty`. An `AtomicDouble` was lost in the same way.

**Cause.** `transient` excuses a field from the check on writing. Guava marks all its state so, and writes it by hand in `writeObject`. The check then had nothing to compare.

**Fix.** A class that serializes itself is compared by what it tells Java's serialization (`SerialForm`). The objects inside are set aside, so they need not be
serializable, and are compared by the usual rules.

| Option | Verdict |
|---|---|
| Tell a library's class from the application's, by its jar or package | A guess. Models live in jars too |
| Compare every transient field | Guava caches its views there, so a multimap that had been iterated would be refused, also with Jackson's Guava module, with which it works |
| Ask its `equals` | It asks the elements' `equals`, which beans lack, or which compares only an id |
| Compare the serial forms | Two equal hash tables of different capacities write their entries in different orders |
| **The serial forms, and if they differ the objects rebuilt from them** | Chosen. A rebuilt object has the state and none of the caches, and its maps are compared in any order |

The first test put keys into a `LinkedHashMultimap` in turn, and was refused. That was right: Jackson's module groups the entries by key, so their order is lost.

A library's class that is a `Collection` or a `Map` is still compared by its elements and its other fields, since its transient ones are a hash table's layout.

**Cost.** Two serializations for each such object in a written value. Other classes pay nothing.

**Test.** `GuavaTest.whatJacksonCannotWriteIsRefused` failed on 0.6.0's code. Its neighbour shows that the same types are still stored with Jackson's module.

A model-run test of the fix found, with `SerialFilterHidesLostState`, that a JVM-wide serial filter made the rebuilding fail, and that I had taken any failure for "no difference". The stream now has a filter of its own,
since its bytes were made a moment before, and a failure to rebuild is a refusal. `SerialFilterTest` failed before that.
