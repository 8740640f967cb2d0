# After a restore of PostgreSQL, an id that was dated ahead runs again

**Found by** a model-run test of the database. **Open.**

**How it showed.** An order that was dated 45 s ahead was paid, and billing got its event. After a restore from an earlier backup its retry ran, and billing got a second event. The restored value has the payment once.

**Cause.** `after_restore` puts the horizon at the present, and the library takes ids up to an hour ahead.

**Options.** None was built. The restored database knows nothing of the lost ids, and once such an id's date has come, its retry looks like a new request.

| Option | Why not |
|---|---|
| Put the horizon an hour ahead | Every caller's id is refused for an hour after each restore |
| Refuse ids that are ahead of the clock for that hour | A retry after its date still runs |
| Run no id before its date | It refuses or delays every caller whose clock is a little ahead |
| Keep the latest date in the coordinator's anchor, before a commit that is dated ahead | Sound, and the one to try. It changes the anchor's format and messages, and makes such commits wait for the coordinator. One wrong date would still stop all ids until then |

**Test.** `RestoreRerunsIdDatedAhead`, which is expected to fail.
