# A rollback's saved timers were imported as players

`migrate TABLE --lose-and-save FILE` also rolls back the timers that have the table's codec, and saved their arguments in the same file, as keys such as `player/gem (timer 'later')`.
The manual calls that file an export. Importing it after the next migration succeeded, and made a player of each timer, with a second copy of its gold.

**Fix.** Such a line has `timer` in place of `key`, so `import` names it and leaves it out. A second file would have needed a second option, for what is only a record.

**Test.** `MigrateCommandTest.aTimerThatARollbackHasSavedIsNotImportedAsAKey`.
