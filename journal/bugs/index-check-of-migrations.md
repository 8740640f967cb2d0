# The check of a pending migration was slow, blind or too strict

Found by a model-run test of the [first fix](migration-empties-index.md).

| Program | How it showed | Cause | Fix |
|---|---|---|---|
| `MigrateOutrunsCheckOfIndex`, `RollbackOutrunsCheckOfIndex` | Beside a running `migrate`, queries found none of 500 keys, with no error | The sample held only converted values, and passed for proof | Such values are taken down again and then tried. With no way down, queries fail until a page has an older value or the table has ended |
| `PendingMigrationSlowsQueries` | 55,700 queries a second became 345 | Pages of under 20 values were free, and a page of large values has no more. All queries under way brought one | A sample is charged by bytes too, and reserved when it is asked for |
| `HarmlessMigrationStopsQueries` | A value that lacked a field stamped with the time failed all queries | Decoding supplied a default, for which the migration was blamed | A value that lacks such a field has no place, and counts as filed rightly |
| `ReinterpretedFieldMisleadsIndex`, `DerivedDefaultDropsKeyFromRanking`, both also on 0.12.0 | Keys were missing from an index and a ranking | The class's own code gave the field, and only migrations were checked | A ranking decodes such values, and queries check them as they do a migration's |

**Cost.** A ranking on a `@Reinterpreted` field decodes every value. A member samples such an index for as long as it queries it, and a query that used to miss keys now fails.

**Tests.** In `IndexTypesTest`: `convertedValuesDoNotPassForProofThatAMigrationIsHarmless`, `aHarmlessMigrationIsTriedOnFewValuesHoweverLargeTheyAre`, `aValueWhoseDefaultDiffersEachTimeIsLeftOutAndBlamesNoMigration` and `ifTheClassesCodeGivesAFieldRanksFollowItAndQueriesFailUntilItIsStored`.
