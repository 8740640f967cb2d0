# A table that the new build opens first knows nothing of the old one (open)

**Found by** a model-run test of the clients, with a table for each season.

- `CanaryOpensTableFirst`: an added field is not held in the new table. The old build reads it in part, and refuses its writes of that class in every table. `schema --retire` refuses the field, as one of the table's first build.
- `RemovalRefusesOldBuildInNewTable`: the new table's entry has the name in `@Retired`, and never had the field. So the old build looks like one that reuses the name, and is refused for good.

Nothing is lost in either.

**Cause.** An entry orders builds by when they opened that table. `TableSchema.mergedInto` holds only what is added to an entry.

**No fix.** These were weighed:

| Option | Why not |
|---|---|
| Hold a field when a later build lacks it | The entry is the same as after a removal without `@Retired`. That canary would then stop the writes of the builds that use the field |
| Let `--retire` take such a field | The same doubt, and it would then delete data that has been in use from the start |
| Admit a field under a name that is only in `@Retired` | It cannot be told from a reused name, which the builds that list it drop |
| Begin a new entry as a copy of one that the member has open for the same class | It helps only a member that has such a table open. A census counts only the members that have opened the new table, so the hold ends if the old build opens it a moment later. And a new table, which is the manual's way out of several refusals, would inherit them |

A whole fix needs an entry and a census for each class, which is a new stored format.

**To avoid it,** have the old build open the table first, as both programs' controls do.
