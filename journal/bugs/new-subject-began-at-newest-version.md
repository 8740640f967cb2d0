# A new build stored its own version before any `migrate`

**Found by** model-run tests of the manual's rollback: `RollbackStrandsTimers` and `CanaryLocksOldBuildOutOfSeason`.

**How it showed.** A timer that the new build had set could never run after a rollback. A table that a canary opened first refused every old instance.

**Cause.** A subject with nothing stored began at the build's newest version, unless a running member was known to lack it.

**Fix.** `FirstVersion` begins it at the version that the codec writes elsewhere, or at the newest in a new cluster, or else at the oldest that the build can write. [The options](../values/one-entry-for-each-version.md#what-a-new-cluster-is) differ in what a new cluster is.

**Cost.** A service that joins a cluster in use, with migrations that it has never needed there, must run `migrate` once. The first opening reads the list of entries, and a page of the tables until one holds a value.

**What is left.** A topic still begins at the newest version if no member has used it or its codec, and every table's first member is still running.

**Tests.** Three in `DeclaredVersionsTest`, from `aTimerThatIsSetBeforeAnyMigrationIsRunByTheOldBuild` on.
