# Five new bugs and two gaps in the fixes of declared versions

**Found by** a model-run test of [those fixes](../values/one-entry-for-each-version.md).

| Program | What showed | Cause | Fix |
|---|---|---|---|
| `MigrateDiscardsNextVersionsField`, new | `migrate --to 1` zeroed a field that a canary's version 2 discards | To store a value as a class writes it, I took it up to the build's newest version and down again | Only a build whose newest version is the target encodes anew, and a sweep prefers such builds. Any other stores what the functions up have made |
| `RenameLocksOutPlayersInMigration`, new | A dormant player was unreadable if a former name also occurred elsewhere in the value | The trial with present names renamed it everywhere | It renames only where the alias was read, the outermost first |
| `UpgradeEndsVersionedService`, new | Of two services that had shared a version on 0.12.0, one lost its table when the level rose | The first to record the entry refused the other | A build that has shared its version before that could have an entry is taken as it is, with a warning, and can restart |
| `UnsetFieldEndsCheckOfMigration`, new | A function up forgot `lives = 3`, and the value was read without it | Any unset added field could be left out, as if it had been rolled back | Only an empty one can. A rolled-back field with another default must be removed by the function up |
| `SetterLocksOutPlayersInMigration`, new | A migration of another field made unmoved players unreadable | The trial read the old version with the newest class | It puts the setter's changes into the stored JSON, if the functions have left those top-level fields alone |
| `DroppedSetterLiftsBans` | A build without the setter stored a banned player as active | A moved field that held `false` or 0 counted as absent | Its presence counts |
| `TypedMigrationLosesMovedGold`, `TypedMigrationMisreadsEarlierVersion` | `Migration.of` read version 0 with a class that lacked the setter, or had another ordinal | Only the newest class was held to an entry | A class that reads a stored version must fit that version's entry |

**Cost.** Two builds that really disagree go on misreading each other after the upgrade, as they did on 0.12.0. A service that was not running when the level rose is still refused at its start if it differs. `schema --retire` leaves an unset field, so only a write with the setter clears the way for a build without it.

**Tests.** `VersionedCodecTest`, `GeneratedVersionsTest`, `VersionEntriesTest` and `MovedFieldTest`.
