# History showed a due value wrongly, in both directions

**Found by** model-run tests of the core and of recovery. In `PastShowsExpiryUncommitted`, `at(now)` said absent, and an owner with a slow clock then read the value.
In `RestoreKeySaysExpiredKeyHasValue`, the command said that a key "has that value already", while every read found it absent.

**Cause.** A value has expired only once its removal is committed, and every read that finds one due commits that. `at` went by its clock alone, and `restore-key` took the newest record for the present.

**Fix.** Both make an ordinary read: `at` if the value that it finds expired is the key's present one, and `restore-key` before it looks at the history.

**Cost.** Up to two more reads in those cases, and one for the command.

**Tests.** `HistoryTest.thePastShowsAValueAsExpiredOnlyOnceItIsRemoved` and `HistoryCommandsTest.aValueWhoseTimeIsUpIsNotTheKeysPresentOne` failed without the fix.
