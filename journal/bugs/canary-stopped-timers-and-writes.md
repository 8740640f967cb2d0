# A canary's unset field stranded a timer, and stopped an old instance's writes

**Found by** a model-run test of effects: `CanaryTimerNeverRuns` and `CanaryEventStopsOldWrites`.

**Cause.** Events and timers' arguments were decoded with the plain codec, which knows nothing of a table's entry. So an unset field was unknown. The same was true of an argument in history, which the program decodes itself.
The hold looked only at a write's values, so a canary could also set its field in an event, a timer or a result.

**Fix.** `OpenSchemas` reads and writes all of these. What any open table's entry says of a class holds for them too: which fields are unset, held or retired. That needs nothing in the bytes, so it mends what 0.9.1 has stored.
For a class that no table holds, the [legend](../values/legends.md) says what is unset. `ShownArguments` knows the arrays that `argument()` has returned, so the program's own `decode` of one takes the same path.

**What remains.** If 0.9.1 wrote the bytes and no open table holds the class, nothing says what the field's default was. That timer still fails loudly. Taking every 0 for unset would drop a count of 0 whose default is 1.

**Cost.** While a field is held, each event, timer and result that can hold its class is parsed once more. A canary's call that sets the field only in one of those is now refused.

**Test.** `DeployTableTest.aCanaryHarmsNoOldBuild` and `norDoesWhatACanaryOfTheLastReleaseHasStored`.
