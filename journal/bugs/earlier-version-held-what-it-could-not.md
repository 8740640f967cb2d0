# A value was stored as an earlier version that could not hold it

Version 2 adds an enum constant, and its functions do nothing, since they have nothing to do. During the deploy the new build stored that constant under the mark of version 1, and the old build failed on the key. So did a new subtype, a subtype's new field, and an `int` that became a `long`.
A rollback from 2 to 1 reported success over such values, and even over a plain new field. No bytes were lost, but the rolled-back build could not use those keys, and `migrate` saw nothing to convert.

**Cause.** Version 0 is checked against the table's full entry. Later versions had only their layout, whose check knew the names of fields outside subtypes. And a finished migration dropped all earlier layouts, just when a rollback needs them. The tests of a rollback all went to version 0.

**Fix.** A layout's words now give a number's type and the field that names a subtype, and the check follows those and the constants. A finished migration keeps three earlier layouts.

| Option | Verdict |
|---|---|
| A full entry for each version, checked as version 0 is | It would also cover nulls and the forms of texts. It is a larger change to the stored entry, and was not tried |
| Have a running old build decode the value | A write cannot wait for that, and no old build runs during a rollback |
| Keep every layout | The entry would grow with each version for good |

**Cost.** Changing a number's type now needs a new version, as the manual already asked. Each number is read once more in a write that goes down to version 1 or later. That has not been timed.

**Tests.** `DeclaredVersionsTest`: `aNewConstantSubtypeOrWiderNumberIsNotStoredAsTheEarlierVersion` and `aRollbackAfterAFinishedMigrationIsHeldToTheEarlierVersionsFields`.
