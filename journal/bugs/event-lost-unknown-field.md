# An old consumer stored a sword without its enchantment

**Found by** a model-run test of effects: `EventsLoseUnknownField`. No call failed.

**Cause.** A decoding noted its read in part under no table, and left it in a thread-local for its caller to file. Events never filed theirs. The thread's next `get` took the note for its own, and cleared all of that class's unfiled notes.

**Fix.** The thread-local is gone. Each decoding that shows the program stored bytes is given their `Source`, which files the note at once.

**Cost.** A read that must decode allocates one more small object. A read of a shared value does not.

**Test.** `DeployTableTest.noLaterReadExcusesAnEventThatWasReadInPart`.
