# `replace` with an old file undid an earlier one

**Found by** a model-run test of the servers, with `ReplaceUndoesEarlierReplace`.

**Cause.** The command gave the group the file's whole line, so an old copy put a retired server back and threw its successor out.

**Fix.** The group's leader must show the line as it is without this one change, or with it. `Replacement` checks that before the file is edited, and again before each try.
It also refuses a line with a server of another group.

**Cost.** Replacements in one group are made one after another.

**Test.** `ReplaceCommandTest.anOldCopyOfTheFileDoesNotUndoAnEarlierReplacement`. Without the check the command went ahead, and the test timed out.
