# A deploy made `import` leave out sound lines for good

**Found by** a model-run test of the servers and tools (`DeployMakesImportDropLines`). Ten instances were replaced while an export of an earlier version was imported. A thousand lines were called bad, and no rerun wrote them.

**Cause.** `Converters` went through its old list of members, gave up after six that had gone, and reported that as a problem of each value.

**Fix.** It lists the members anew after each silence. A line is bad only if every member has answered and none has the migration. Otherwise the import stops, and a rerun goes on from there. `migrate` shares the first half.

**Cost.** One question to the fleet after each silence.

**Test.** `OperatorsValuesTest.aLineThatNoMemberCanBeAskedToConvertIsLeftForARerun`. Only the program has the deploy.
