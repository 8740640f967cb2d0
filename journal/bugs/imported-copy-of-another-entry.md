# An import could bring the copies of another cluster's entry

**Found by** a model-run test of the servers, as a lead from the code.

**Cause.** An import leaves a table's entry alone, but took its copies if the target had none yet. A copy with more lines then replaces the entry.

**Fix.** A copy's line is left out if the entry itself differs from it, also with `--if-absent`.

**Test.** `SchemaCommandsTest.norDoesAnImportBringACopyOfAnotherEntry`, which failed before. **Cost.** One read for each such line.
