# A command could be sent to a table that nobody can open

**Found by** a model-run test of the core, in 0.9.1, as a lead with no program.

**How it showed.** `send` accepted a table named `leasehold.changes/...` or `leasehold.events/...`. The sender committed, and the command never ran.

**Cause.** Only `Leasehold.table` checked for a feed's name.

**Fix.** Both use `TableNames.check`, so the sender fails and changes nothing. `Timers` still takes such a name, so that a command that was sent earlier can be listed and cancelled.

**Test.** `TimersTest.nothingIsSentToATableThatNobodyCanOpen`.
