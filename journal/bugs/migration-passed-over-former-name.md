# A function up passed over a renamed field, and tripped over one that was rolled back

**Found by** model-run tests: `MigrationSkipsRenamedField`, `RolledBackFieldBreaksMigration` and `RetiredFieldBlocksRepairs`.

| What showed | Cause | Fix |
|---|---|---|
| A dormant player's 500 read as 5 | The function looked for the present name, and the class read its result through the alias | If the result has a former name, the functions also run on the value as it would be had it been written since. The read fails unless both give the same. That covers aliases of constants and subtypes, and retired fields that a setter moves (`FormerNames`) |
| A canary's `"fame":0` made its players unreadable in a later migration | The versioned codec knew nothing of the entry | A table's codec learns it. If a value of version 0 cannot be read, the fewest of its unset fields that some build lacks are left out |
| `import` and `restore-key` refused a field that version 1 has | Version 0's holds applied to every version | They apply to version 0 alone |

**Options.** Refusing every result with an alias is simpler, but would make dormant players unreadable in each later migration, even one that only adds a field. Renaming before the function runs would break functions that already look for the old name.
My first count of former names went by name alone, and missed `gold` that moves to `wallet.gold`. It goes by path now.

**Cost.** For a class with former names, each first read of an older value is also encoded once. A value with a rolled-back field is read once more for each of its unset fields, until it is written.

**Tests.** `VersionedCodecTest`, `MovedFieldTest.norDoesItPassOverThat`, `DeclaredVersionsTest.aFieldThatWasRolledBackStopsAMigrationOnlyIfItIsSet` and `MigrateCommandTest`.
