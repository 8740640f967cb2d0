# The lab could not run with JSON values

**Found** while measuring 0.10.0. `lab run --values json` loaded no key, on 0.9.1 too.

**Cause.** The lab took every key's name for a number. A JSON table's entry is a key of the library's, named after the table.

**Fix.** The lab passes over all of the library's tables. The product is unchanged.

**Test.** `LabTest.tradesOfJsonValuesSurviveAKilledOwner`.
