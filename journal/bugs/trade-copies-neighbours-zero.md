# A stored 0 went to a neighbouring object

**Found by** a model-run test of the fixes to values, with `TradeCopiesNeighboursZero`. A new build had changed the default of a left-out field. An old build's trade gave a full wand its neighbour's 0, and made a spent one full.

**Cause.** `StoredEmpties` let the replaced value decide for all objects of a class, also for those that came from another key or the argument.

**Fix.** A write notes which objects each value has handed to its code. Such an object keeps what its source had. A new object or a copy does so if all sources agree. Any other write is refused, and so is one that would leave a value with both kinds.
An argument that lacks the field says nothing sure, so the owner passes the call to its sender, which knows its own meaning.

| Option | Verdict |
|---|---|
| Refuse whenever two keys differ | A class that has merely gained `@JsonInclude` could make no payment between an old and a new player |
| Pair objects by their contents | The old build sees a full and a spent wand as equal, so it would miss their swap |
| **Go by identity, and refuse what that leaves open** | Chosen |

**Left.** A rebuilt root is taken for the successor of the one that it replaces, even if the code filled it from another key. That is [a 0 which the old build makes itself](stored-zero.md). A stored `null` is never a reason to refuse.

**Cost.** In a class that has merely gained `@JsonInclude`, a trade between an old and a new value can be refused until the field is in `@Retired`. Once a process has met such a value, commands that only read that type trace it too.

**Test.** `StoredEmptiesTest.anObjectThatChangesKeysNeitherGainsNorLosesIt` and `anArgumentIsANewObjectOnlyIfThisProcessMadeIt`, which both failed before.
