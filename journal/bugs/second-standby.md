# With two standbys, the old primary went on acknowledging

Found by a model-run test of PostgreSQL. In `SecondStandbyKeepsOldPrimary`, under `FIRST 1 (a, b)`, the synchronous standby was promoted as the manual demands. The old primary went on through the other, and those writes were lost.

**Cause.** The store relied on a primary being unable to commit once its standby is promoted. That holds only if a commit waits for every candidate.

**Fix.** A primary with more candidates than a commit waits for is refused, unless `every_standby` is declared. The candidates are the names in the setting, or the connected senders that match them if those are more, as under `*`. A change of the setting is noticed by the next call, and a new sender within 5 s. `max_wal_senders = 0`, under which PostgreSQL waits for nobody, is refused too. I found no way to make the setting safe instead: nothing reaches the old primary when the other is promoted, and the operator may then discard it.

**Cost.** Quorum set-ups must declare the name. Under `*`, a second standby or a subscriber stops the store. A backup tool's sender counts too, if it is not named `pg_basebackup` and the user may not see its state. Processes of earlier releases are not checked, since they cannot declare anything.

**Test.** `StandbysTest` on real servers, and `StandbyRulesTest` for the setting's forms. Without the fix every start in the first succeeded.
