# The manual's repair garbled an emoji

**Found by** a model-run test of the operator's tools, with `RepairGarblesEscapedValue`. After `get`, an edit and `put`, a name held the text of an escape.

**Cause.** `get` escaped the backslashes of JSON's own escapes, and `put` stores what is typed.

**Fix.** JSON is shown with its escapes as they are, which is the same JSON. For other text no form is safe both ways, so `put` refuses an escape, a cut value, and hexadecimal over a binary value, and names `--file`. Having `put` undo escapes was rejected, since it would turn the escape of a quote in typed JSON into a quote.

**Cost.** Text that really holds such an escape needs `--file`.

**Test.** `CheckedAnswersTest.whatGetShowsOfJsonCanBeEditedAndPut` and `whatGetCouldNotShowAsItIsIsNotStoredAsItWasShown`, which failed before the fix.
