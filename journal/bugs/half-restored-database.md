# A half-restored database was served

Found by a model-run test of the guards. In `HalfRestoredDatabaseIsServed`, `pg_restore -j 2` was interrupted while it copied the rows. A gateway served the copy with every key absent, and the whole original was then refused.

**Cause.** Admission looked only at `store` and `calls`, which a restore copies apart from `rows`.

**Fix.** Before anything is created or migrated, every table must have its primary key, which a restore makes only after that table's data. That works for a dump of any release. But `pg_restore` goes on after a failed `COPY`, and data can be left out or loaded into a ready schema. So `rows` and `receipts` now each hold one row that no key can name; a table is copied whole or not at all, so that row proves it. `after_restore` excuses neither check. A dump from before 0.7.0 has no such rows, so there only the keys and the one-row tables are checked. `OldDumpWithoutRowsIsServed` showed that gap, which was [closed later](old-dump-without-rows.md).

**Cost.** Two rows, and a few catalog queries at each admission. A start now waits while `VACUUM FULL` holds a table.

**Test.** `WholeDatabaseTest`, for each table and each stored sample. Without the fix all 22 of those cases failed.
