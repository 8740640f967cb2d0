# A stopped backup left players' data in a file

**Found by** a model-run test of the servers, as `StoppedBackupLeavesData`. After SIGTERM, `NAME.N.partial` stayed for good.

**Cause.** Only a `finally` deleted it, and a signal runs none.

**Fix.** `backup` and `export` also delete theirs when the JVM ends. A backup that succeeds deletes those that killed runs of its name have left.
One fixed name with a lock, as `export` has, would not do: the lock ends when `BackupFile` closes its channel, which is before the rename.

**Test.** The program, and `BackupTest.aBackupDeletesWhatAKilledOneOfItsNameLeft`.
