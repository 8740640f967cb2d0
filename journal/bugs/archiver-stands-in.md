# An archiver of the log acknowledged in the standby's place

A lead from a model-run test of the fixes to PostgreSQL. With `synchronous_standby_names = '*'` and the standby away, a connection like that of `pg_receivewal --synchronous` acknowledged a commit.
The member passed that on, though a promotion of the standby would have lost it.

**Cause.** Only a logical sender counted as a stand-in. Every physical one that was no backup counted as a standby.

**Fix.** A sender that flushes but replays nothing is a stand-in too. A plain user cannot see that, so the default names of `pg_receivewal` and Barman also count. An archiver that the setting names is still waited for.

**Cost.** Under `*`, such an archiver stops the store while it is connected. It did so before whenever the standby was connected too.

**What is left.** For a user without `pg_read_all_stats`, an archiver with a name of its own looks like a new standby. To refuse every follower that cannot be asked would stop running processes after a failover, since the new standby may be in no URL.

**Test.** `StandbysTest.anArchiverOfTheLogDoesNotStandInForTheStandby`, whose two cases failed without the fix. It speaks the archiver's protocol through the driver.

That case was later shown to lose a write, and [a wildcard is now refused](wildcard-acknowledges.md).
