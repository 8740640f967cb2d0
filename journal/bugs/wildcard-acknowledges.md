# Under a wildcard, anything that took the log could acknowledge

**Found by** a model-run test of the clients. In `BaseBackupAcknowledgesForStandby`, under `ANY 1 (*)`, the standby's link failed silently beside a plain `pg_basebackup`. The backup's stream acknowledged a deposit,
and the promoted standby lacked it. Under a plain `*` such a stream could also become the synchronous standby, which stopped the store.
In `NamedArchiverPassesForStandby` an [archiver with a name of its own](archiver-stands-in.md) lost a deposit in the same way, for a user without privileges.

**Cause.** A wildcard matches every sender, and the store guessed which of them were standbys. This was the fourth fault of that guess.

**Fix.** A wildcard is refused, unless `standby_names` is declared. The refusal is one that may pass, so a starting process waits and a running one goes on once the standby is named.
With the declaration the former checks still apply.

| Option, weighed by argument | Verdict |
|---|---|
| Count a backup's stream as a stand-in | The nightly backup would stop the store, long after the upgrade. The archiver would still pass |
| Ask the standby for its position after each commit | A round trip more, and the standby that follows a failover may be in no URL |
| Let `every_standby` cover it | That promises an order of failover, which does not help if only a backup has the write |
| **Refuse the wildcard** | Chosen. The operator hears of it at the first start, and a reload mends it |

**Cost.** A database with `*` must name its standby before the upgrade. Patroni's strict mode sets `*` while it has no standby, so after such a spell calls wait until it has named one. That was not run.

**What is left.** Earlier releases make no such check. A sender [with the standby's name](sender-between-checks.md) can still pass unseen.

**Tests.** `StandbysTest.aWildcardStopsNewAndRunningProcessesUntilTheStandbyIsNamed`, and four rows of `StandbyRulesTest`. The tests' own database now names its standby, and the cases that need a wildcard declare it.

Two older programs, `StandbyWithoutFsyncIsAccepted` and `OldPostgresMinorIsAccepted`, set `*` themselves, and now meet this refusal. They need the standby's name, `walreceiver`, in its place.
