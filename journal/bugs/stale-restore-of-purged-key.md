# A stale restore brought an erased key back

**Found by** a model-run test of 04cc0f3c, before its release: `OldCallersStaleRestoreRuns`. A caller of 0.9.1 listed a key, which then gave its gold away, and was erased and purged. The restore ran, and the gold existed twice.

**Cause.** `KeyState.isAt` let a purged key pass for any lower version, and relied on the caller to look for later records. A caller of 0.9.1 does not look, and records age out.

**Fix.** The versions must be equal again. The owner of a purged key has only the store's floor, which cannot tell this key's writes from another key's purge.

**Cost.** [A false refusal](purged-key-with-history.md) came back, until 0.11.0.

**Test.** `KeyStateTest.aPurgedKeyIsAtNoLowerVersion` failed without the fix.
