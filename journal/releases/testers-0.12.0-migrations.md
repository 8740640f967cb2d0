# What a test of 0.12.0's migrations found

The aim was to lose a field by following the manual and the error messages. It used the test kit, and the commands against real servers with members in one further process. No stored field was lost without a declaration or an option that says so.

| Find | State |
|---|---|
| From version 1 on, a new constant, subtype or wider number was stored as the earlier version, and a rollback was not checked | [Fixed](../bugs/earlier-version-held-what-it-could-not.md) |
| Importing the file of `--lose-and-save` made a player of each saved timer | [Fixed](../bugs/saved-timers-became-keys.md) |
| For a player without `gold`, the manual's function gave "version 1 cannot be read as version 1", and advice to annotate the class | The message now names the stored version and the function. The codec's advice still follows it |
| Nothing checks what a function down leaves in an event or timer of version 0. An old consumer read a gift without its gems | [Fixed](../values/declared-versions.md#what-a-function-down-leaves-in-version-0), but for a consumer with a renamed class when no old writer is running |
| `discarding` loses the field at the new build's first write, while the old build still uses it. The manual did not say when | In the manual |
| `migrate TABLE` passes over a topic to which no member has emitted since it started, and reports success | It now names such topics |
| An export of version 1 is refused by a table that no build has opened | In the manual |

**What held.** Fifteen careless changes of type, constructor or annotation under functions that do nothing were all refused on reading. Gems were refused before the switch in `put`, `putAll`, `putIfAbsent`, a transaction, a timer and an event.
A rollback left values and timers with gems, and `restore-key` refused such a state. After a backup's restore, a build without the migration was refused until `migrate` had run, and `import` refused the old export while no member had the migration.
`clear` deleted a value that does not decode, and nothing without an answer. A class with 31 fields of unusual types passed the stricter check.

**Not tried.** Faults or load during a sweep, PostgreSQL, Protocol Buffers, `Migration.of`, `--one-way`, consumers of changes, `Build` and `Samples`.
