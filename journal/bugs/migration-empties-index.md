# A migration left values out of indexes and rankings

Found by model-run tests of migrations. In `MigratedKeysMissFromIndex` an index on an added field was empty after `migrate`. In `MigrationEmptiesIndex` each value that a mapper indented left its index. `index --verify` said that all was well.

**Cause.** A migrated value was stored as the function up had left it, without the new field. The version's mark put an indented object under `@leasehold.value`, where no index looked. `--verify` made its entries by the store's own code, from the same bytes. Beyond these, any value that was not converted yet was filed by its old fields, whatever the function up made of them.

**Fix.** Migrations no longer store such values, but 0.12.0 has. An index now knows its fields' [defaults](index-read-raw-json.md), and looks inside the wrapper. A ranking converts an older value before it files it. A member tries the function up on stored values while a migration is pending, and fails the index's queries if that changes an entry. `--verify` has a running member decode each value and write it again, and names those that would then be filed elsewhere.

**What is left.** The trial covers the first page of values, those that queries return, and a hundred more each second. A function that changes a few values of a large table is noticed late. [The design](../features/typed-indexes.md#values-that-await-a-migration) has the exact ways that were rejected.

**Cost.** A query that used to miss keys during such a migration now fails. While any migration is pending, a member reads a hundred values a second for each index that it queries.

**Tests.** `IndexTypesTest.queriesFailWhileAMigrationChangesTheirFieldButRanksAreRight`, `aValueThatAnEarlierReleaseHasWrappedIsFound` and `IndexAgreesWithGetTest` fail on 0.12.0.
