# A table that opened later took a copy without a field that it still used

**Found by** reading the fix of an [early consumer](early-consumer-stopped-rolled-back-build.md), and then shown in the test kit. A field is retired in one table, and in use in a second. An old build with only the first open reads an event, a result or an argument that has the field. It then opens the second table, and its put of the copy succeeds, without the field.

**Cause.** A payload's field counts as given up if an open table has retired it, and none has it in use. That answer was final, though it holds only for the tables that are open at the time.

**Fix.** `OpenSchemas` keeps all such reads in one `Pardon`: those that were passed over, and those that a retirement ended. A table that opens with the field in use counts them again, until it is retired there too. So the order of reading and opening no longer matters.

**Test.** Four cases of `DeployTableTest`, which fail without the fix. A fifth shows that a later table which is new, or holds the field, stops no write.

**Cost.** A lock for each payload that has an unknown field. The old build's writes of that class stop when it opens such a table, as they did if it opened that first. Another member of the same process is not told.
