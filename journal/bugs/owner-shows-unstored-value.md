# An owner showed a value that was never stored

**Found by** a model-run test of the clients, with `OwnerShowsValueNeverStored`. Another thread added to a concurrent set during a `put`, and the owner then showed other players than the store had.

**Cause.** A plain record was encoded, and then copied for readers. The check compared the copy with the value, and never with the bytes.

**Fix.** The copy is made first, and the bytes from it.

**Cost.** None.

**Test.** `ScratchCellsTest.whatReadersShareIsWhatIsStoredThoughTheValueChangesMeanwhile`, which failed before the fix.
