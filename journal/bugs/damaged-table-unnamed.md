# A damaged table that stopped a start was not named

**Found by** a model-run test of the servers. `DamagedTableIsNotNamed` shows it. The server said only that it could not open its snapshot.

**Cause.** RocksDB's error was wrapped in a plain `IOException`, of which only the outer message is printed. A failed checkpoint hid its cause in the same way.

**Fix.** Both messages carry the cause. RocksDB's status `Corruption` becomes a `DamagedDiskException`, at a start and later, so it comes with the remedy.

**Tests.** `FamiliesTest`.

**Cost.** None.
