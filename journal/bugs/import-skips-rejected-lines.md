# Lines that an earlier release rejected counted as imported

**Found by** a model-run test of the operator's tools, with `ImportAfterUpgradeSkipsLines`. 0.4.1 left out 500 lines with a quoted number. The same import by 0.6.0 named no bad line and exited with 0, but most of them were never written.

**Cause.** A lane's mark is the number of its last line that is done, and every line before it was taken for done.

**Fix.** The mark also counts its lines. The command compares that count with the good lines that it has read, and exits with 3 and the difference. It does not write them: the mark does not say which they are, and writing all would undo what the game has done since.

**Cost.** None.

**Test.** `CheckedAnswersTest.linesThatAnEarlierRunLeftOutAreNotTakenForDone`, which failed before the fix.
