# After a restore of PostgreSQL, an id that was dated ahead ran again

**Found by** a model-run test of the servers. **Fixed in 0.11.1,** except where the coordinator is rebuilt too.

**How it showed.** An order that was dated 45 s ahead was paid, and billing got its event. After a restore from an earlier backup its retry ran, and billing got a second event. The restored value has the payment once.

**Cause.** `after_restore` puts the horizon at the present, and the library takes ids up to an hour ahead. The restored database knows nothing of the lost ids, and once such an id's date has come, its retry looks like a new request.

**Fix.** Before a commit with an id that is over 0.5 s ahead, `IdsAhead` notes the date in the coordinator's mark. The first process that is admitted to another lineage turns the noted dates into lost ones, and adds the 0.5 s after the restore.
A look-up of an id with a lost date shows a horizon that has passed it, and claims show the latest lost date, so that owners do look up. The library's ids are noted with their member, so a member's wrong clock stops no later member.

| Option | Result |
|---|---|
| Put the horizon an hour ahead | Every id is refused for an hour after each restore |
| Refuse ids that are ahead of the clock for that hour | A retry after its date still runs |
| Run no id before its date | It refuses or delays every caller whose clock is a little ahead |
| Keep the latest date in the anchor, and raise the stored horizon to it | The earlier favourite. It needs a level. One wrong date stops all writes until then. Versions go on from the horizon, so two restores before that date would repeat them |
| Note only each row's newest date | It hides an id that is less far ahead in the same row, so the ledger is read |
| **Keep spans of dates in the mark, and leave the stored horizon** | Chosen. Every release stores the mark and ignores words after the sixth, so no level, message or procedure changes |

**Tests.** `RestoreTest` has two new cases, which fail without the note, and `DatesTest` covers the joining of spans. `RestoreRerunsIdDatedAhead` passes, also with `hour`.
By hand, it passed with a coordinator of 0.9.1, 0.10.0 and 0.11.0, where that release's gateway made the database, served first after the restore, and gave way to a new one after the coordinator's restart.

**Cost.** With right clocks, two more questions to the coordinator at each admission, and one write per lineage. With a clock that is ahead, three round trips before a commit, about once in 2 s for each process.
After a restore, a caller's new id is refused if it is dated within about 3 s of a lost one that was ahead. The mark holds eight spans, so more are joined with their gaps: a caller that was always ahead by some time stops callers' ids for that time. Until the latest lost date, writes need a look-up.

**What stays open.** A rebuilt coordinator has no mark, so nothing then knows the dates (a case in `RestoreTest`). A gateway or direct member of an earlier release neither notes dates nor heeds them.
Nor is an id noted if the clocks of the database and of the connected process are as far ahead as it is.
