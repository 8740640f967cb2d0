# A declared version turned off the checks that work without one

**Found by** model-run tests and a model-run review: `DeclaredVersionHidesChange`, `VersionEndsCheckOfConverter` and `RollbackLeavesUnreadableValues`.

**How it showed.** A second build of one version swapped two places of an array, or changed a pattern, a default or a converter's constant. It was admitted, and read 100 gold as 100 gems. A function down could store a null or a name that the earlier version cannot read.

**Cause.** A version had only a `Layout`, which lists paths and kinds.

**Fix.** Each version has [a full entry](../values/one-entry-for-each-version.md), which `EntryMerge` compares and `ValueCheck` applies to what a function down makes. Builds that meet in a call before the switch compare a digest of that entry, and the caller runs the call if it differs. A receipt keeps that digest with a result, so a retry through a build that differs is not told the result. A member that cannot reach the entry shows only values that spell everything out, as without versions.

**Cost.** A subject's entry is several times larger. A versioned build whose converter has only been tidied up now needs `schema --accept`. While 0.12.0 runs beside this release, a call whose versioned class is no plain record runs in its caller.

**Tests.** `VersionEntriesTest`, and `GeneratedVersionsTest` with 4,805 pairs of classes.
