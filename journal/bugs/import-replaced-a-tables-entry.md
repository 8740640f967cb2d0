# An import replaced a table's entry

**Found by** a model-run test of the servers and their tools, in `ImportedEntryMisreadsValues`. It broke P8 and S1.

**How it showed.** To copy one table from staging, `leasehold.schemas` was imported first, as the manual says. A build that production had refused
was then admitted, and read a stored SWORD as DAGGER, in a table that was not copied. The live build was refused at its next start.

**Cause.** `import` treated an entry as any other value, and replaced it. But it is the only record of what its table's stored values mean.

**Fix.** An import into that table keeps present entries, and decides that inside its transaction. A line whose table has a different entry is named as bad.

Merging was not taken. `EntryMerge` needs a build's classes, such as what they list in `Retired`, and a second set of rules for two entries would be a guess.
Starting the source's build in the target makes the true merge.

**Cost.** A script that copies all tables into a cluster whose entries differ now gets status 3. No format changes.

**Test.** `ImportOnceTest.aTablesEntryIsAddedButNeverReplaced`.
