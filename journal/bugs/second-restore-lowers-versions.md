# A second restore of PostgreSQL within a minute lowers versions

**Found by** a model-run reading of the code, and then shown on a real database. **Open.**

**How it showed.** A restore was declared before the old database's last call, and so needed `after_restore()` twice. A second restore from the same backup followed within the minute, and its versions were below those of the first.

**Cause.** After such a doubt, `restored_micros` starts a minute past the last call. The note of that is in the database, so the second restore loses it and starts at the present.

**Options.** None was built.

| Option | Why not |
|---|---|
| Keep the versions' floor in the coordinator's anchor | Sound, and the one to try. It changes the anchor's format and the procedures |
| Always start a minute ahead | A backup brings its own `after_restore`, so it needs a new revision and a second raise by the first process |
| Serve only once the clock has passed the floor | It adds up to a minute to such a restore, and does not help after a fast clock |

**Test.** `RestoredVersionsTest.aRestoreSoonAfterOneThatWasDeclaredTwiceLowersVersions` of the PostgreSQL tests, which expects the fault.
