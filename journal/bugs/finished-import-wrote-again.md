# A finished import wrote over the game's data

**Found by** a model-run test of the servers and their tools, in `FinishedImportOverwritesGame`. It broke D11.

**How it showed.** An import left out a line for an unknown field. The line was mended in a file of its own, and the player earned gold.
After the deploy that added the field, the first import was run again. It turned 1,005 gold into 5, and exited with 0.

**Cause.** A lane's mark was its last good line, and what is good depends on the table's entry at the time of the run.

**Fix.** A run that has left lines out ends by moving every lane's mark to the file's last line. A later run counts the lines that have become good,
writes none, and exits with 3.

One further key that says "finished" was the other option. The marks need no new format, each transaction checks them already, and 0.9.1's command reads them too.

**A second bug,** which the same test saw in the code: the key that guards an unfinished import against a changed file (D12) was named after the path alone.
An import under another `--name` replaced it, and then deleted it. `ImportGuard` now has a key for each name, and deletes only its own.

**Cost.** 128 small writes after an import with bad lines. A file whose lines were all bad needs a new `--name` once they are good.

**What remains.** An earlier release has not recorded that its import ended, so the first rerun of such an import still takes those lines for missing.
The absence of its guard is no proof of an end, because of the second bug.

**Tests.** In `ImportOnceTest`: `aFinishedImportWritesNoLineThatHasBecomeGoodSince` and `anImportUnderAnotherNameLeavesAnUnfinishedOneGuarded`.
