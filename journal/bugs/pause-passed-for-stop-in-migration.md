# A paused member or command outlived a migration in silence

**Found by** model-run tests: `WokenRollbackUndoesMigration` and `PausedOldBuildIsLockedOut`.

**How it showed.** A suspended rollback woke after another command had finished, and stored 3,000 values of version 0 while the entry said that none was left. A paused old instance came back, failed every call on the table, and said that it was healthy.

**Cause.** A migration waits only for what has a lease, and nothing made up for that afterwards.

**Fix.** A sweep's writes do nothing once the lease under which it last read the entry has lapsed. A command that finds itself overtaken, and a member that finds a switch which has not waited for it, record that their version may be stored. A migration that is still under way then sweeps again. A member that cannot share the new version is not live, and `problems()` says why. That now includes one whose codec is not JSON, which reads its entry again under each new lease.

My first fix took an entry that had come back from an old disk for a switch, and so ended a sound member. Such an entry now changes nothing for good.

**Cost.** The member does not know whether it has written anything, so the operator must run `migrate` again before a build without the migration can start.

**What is left.** A process that is killed between its waking and that record leaves its last writes unrecorded. They are never misread. Closing that needs the store to reject a commit by its version.

**Tests.** `VersionEntriesTest` for the sweep, and `DeclaredVersionsTest` for members.
