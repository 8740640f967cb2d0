# A nameless import ended one that 0.9.1 had left unfinished

**Found by** a model's reading, in a test of the servers.

**Cause.** 0.9.1 kept a named import's guard under the nameless key. A nameless import from the same path overwrote it, and marks with no guard mean an import that has ended.

**Fix.** The nameless import first moves such a guard to its own key, at the cost of one read. Two imports of different files that race from one path can still overwrite each other's.

**Test.** `ImportGuardTest`.
