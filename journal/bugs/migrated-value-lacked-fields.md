# A migrated value was not what its class writes

**Found by** model-run tests of the manual's migrations: `MigratedValueTakesNewDefault`, `MigratedKeysMissFromIndex`, `MigrationEmptiesIndex` and `MigrationMakesIntegerOfDouble`.

| What showed | Cause | Fix |
|---|---|---|
| A later default changed a migrated hero's 3 lives to 1, and an index on the added field was empty | `migrate` stored what the function up had left, which lacked the field | It stores the encoding of the decoded value. A build can do that only for its newest version |
| With a mapper that indents, each written player left the index | `VersionMark` wrapped all JSON that did not start with `{"` | It skips white space, and never wraps an object |
| The double 1.2345678E7 in an untyped map became an `Integer` | The tree held a `BigDecimal` of scale 0, which is written with no point | A number that the functions leave alone keeps its text |

**Cost.** One more encoding and decoding for each converted value. A retired field no longer lingers through a migration. Values that 0.12.0 has migrated still lack the field, so [their version's defaults are fixed](declared-version-had-a-weaker-check.md).

**Tests.** `VersionedCodecTest`, in which four tests failed before the fix.
