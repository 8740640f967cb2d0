# A backup and a subscriber were taken for standbys

Found by a model-run test of PostgreSQL, before the release. Both need `synchronous_standby_names = '*'`.

- In `NamedBackupStopsStore`, a `pg_basebackup` with an application name of its own counted as two more standbys, and every write failed until it ended.
- In `SubscriberStandsInForStandby`, the standby was away and a logical subscriber counted as the one standby. A write was acknowledged that the promoted standby lacked.

**Cause.** `survey` knew senders by name and state, and PostgreSQL shows the state only to a privileged user.

**Fix.** It uses what any user is shown. A backup is in `pg_stat_progress_basebackup`, and its stream of the log has a temporary slot named `pg_basebackup_...`. A logical sender has a database. One that only the wildcard matches is refused, however few senders are connected.

**Cost.** Three more views are read every 5 s.

**Test.** `StandbysTest.aPlainUserTellsAStandbyFromASubscriberAndFromABackupOfAnyName` and five rows of `StandbyRulesTest`. Without the fix the backup was listed twice, and the two rows with a subscriber under a wildcard were accepted.

**What is left.** A subscriber is noticed within 5 s, not at once. A backup with its own name, and with its own slot or none, still counts as a standby.

`ReplicaVouchesForStandby` is open: an asynchronous replica in the URL answers the question about `fsync` in place of the synchronous standby. A standby shows the name under which it connects only to a privileged user.
Asking that the URL list every connected standby would close most of it. I did not, because attaching a replica or a log archiver would then keep processes from starting.

`ReconnectedStandbyCountsTwice` is open too: a standby's dead and live connections count as two, and stop the store until `wal_sender_timeout`. To a user without privileges they look like two standbys with one name, of which the promoted one can lack writes.
Counting each name once, or waiting out that timeout before refusing, would end the outage and allow that loss. I kept the outage.

Later fixes: [the subscriber](sender-between-checks.md), [the replica](replica-vouches-for-standby.md) and [the reconnect](reconnected-standby.md).
