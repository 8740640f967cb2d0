# A backup with the standby's name acknowledged in its place

**Found by** a model-run test of the clients. In `CloneAcknowledgesForNamedStandby` the standby `s1` was down, and `pg_basebackup -R` cloned its replacement under that name. With `wal_sender_timeout = 5s`
the backup's stream acknowledged a write, which `s1` lacked when it came back and was promoted.

**Cause.** A backup was left out of the followers whatever its name. So [naming the standby](wildcard-acknowledges.md) did not keep it out.

**Fix.** A survey also reads the names of the backups that are under way. While one has a name of the setting, no answer is passed on. The query is in Java, so the procedures are unchanged.
The finder's smallest fix was to require a connected standby. By reading, that misses a standby that is listed but silent, and a stream with a lasting slot, which looks like a standby.

**Cost.** One more query when a sender comes or goes. A clone that is made under the name of a healthy standby stops the store until it ends, as it would once it started.

**What is left.** Under `every_standby` senders are not checked. An archiver with the standby's name is still waited for as if it were the standby.
In `NamesakeArchiverAcknowledges` it acknowledged a write, which the standby lacked when it was promoted.

**Test.** `StandbysTest.noCommitIsAcknowledgedBesideABackupWithTheStandbysName`, whose two cases with that name failed without the fix.
