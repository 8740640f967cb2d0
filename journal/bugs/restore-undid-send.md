# A restore undid a send unasked

**Found by** a model-run test of recovery: `RestoreKeyUndoesSendUnasked`. `restore-key --yes` put a sender back to before its gift, and 100 gold became 160. Undoing the start of a craft likewise gave the materials back and left its timer.

**Cause.** The command looked only at transactions' partners, and records held nothing else. `History.restore` looked at nothing.

**Fix.** [Records say](../features/restore-and-other-sides.md) that a procedure left timers alone. `OtherSides` lists what a restore would not undo, for the command and for Java alike.
`restore` throws if that list is not empty, and `restoreOneSided` is `--one-sided`. Writes that the history no longer holds count too. A call whose version is out of date skips the check and cannot write, so a retry still gets its first outcome.

**Cost.** A program that undoes trades with `restore` must now call `restoreOneSided`. A restore reads the records that it undoes.

**Tests.** Three tests of restores in `HistoryTest`, and `HistoryCommandsTest.undoingASendTakesTheSecondAnswer`, failed without the fix. `UndoTest` has the samples.
