# Legends refused a run, or had no bound at all

**Found by** a model-run test of 0.10.0: a registered command with 10,000 events of 65 left-out fields passed its 16 MiB. Writing its program showed the other half. An unregistered command met no limit,
so with 400 such fields its commit passed a message's 64 MiB, and the call ended as unknown with an internal error.

**Cause.** The owner checked the size of the code that it ran itself. What a caller ran had been small by its other limits, which legends do not count against.

**Fix.** `Effect` checks every run, wherever it is. Legends do not count against the 16 MiB. With them, the commit may be as large as the largest transaction's with history, 48 MiB. [Some bound must stay](../values/limits-of-deploys.md).

**Test.** `DeployTableTest.legendsMayTakeTheRoomThatACommitHasAndNoMore`, whose two cases failed before.

**Cost.** An unregistered run with 48 to 64 MiB of legends is now refused.
