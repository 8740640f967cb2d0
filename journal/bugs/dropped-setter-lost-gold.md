# Gold that was still being moved was dropped

**Found by** model-run tests of the known issues: `DroppedSetterLosesGold`, `FactoryLosesMovedGold` and `CacheMakesOldValuesUnreadable`.

| What showed | Cause | Fix |
|---|---|---|
| A build without the converting setter read a dormant player with no gold, and stored that | The entry did not say that the retired field was being moved | It does now. The first build without the setter scans the table, and is refused if a value has the field (`MovedFields`). Such a value that comes back later fails to read, also through a function up that leaves the field |
| A stored empty wallet replaced what a factory had moved | No spare object was made by a factory, since that may be shared | The spare is only looked at, so a factory makes one. A reinterpreted field's setter, which my first fix still ran last, is passed over too. If none can be made, the read fails where a setter would replace something |
| So did it replace gold that an inner object handed on through a static field | The inner object held nothing unstored, so it was no carrier | An object whose converting setter has changed none of its stored fields is a carrier too |
| An inner object with a cache could not be read under a holder with a constructor and setters | Every such holder failed | It fails only if its constructor has filled a field that a setter would replace |

**Options.** Failing only the read would need no scan, but the deploy would succeed and dormant players would be locked out one by one. Asking the operator to run `schema --retire` would need no scan either, but that command destroys the gold if it is run too early.

**Cost.** The first build without the setter waits for one scan of the table, about 7 s for a million keys. Several that start at once each scan.

**What is left.** A setter that has not run since the cluster's level rose to 0.13 is not in the entry. A class with a deserializer of its own does not say what it moves. Timers and events are not scanned. An inner object with a cache still fails under a holder that Jackson reads.

**Tests.** `MovedFieldTest`.
