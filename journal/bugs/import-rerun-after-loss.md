# An import's rerun undid writes on a healthy shard

**Found by** a model-run test of the servers, as `ImportRerunUndoesHealthyWrites`. After `trust-disk` on one of two shards, the rerun of a finished import exited with 0 and overwrote 12 of 23 confirmed values on the other.

**Cause.** A lane's lines are on all shards, and its mark was on one. A missing mark counted as a lane that had not begun.

| Option | Verdict |
|---|---|
| A lane for each shard | Not built. Reshaping parts a mark from its lines again, and lanes are a stored format |
| Write all 128 marks first, so that a missing one shows a loss | Not built. It misses an old disk, whose marks are there but behind |
| After a loss, write only absent keys | Not built. It would bring back deleted and erased keys unasked |
| **Two copies of each mark, in the same transaction** | Chosen. They are a third of the positions apart, and the furthest counts |
| **Marks with no guard are of an import that has ended** | Chosen too, for imports of earlier releases. Each sets its guard before its first line, and deletes it after its last |

**Fix.** Both of those. Copies that disagree show a loss: the command then exits with 3, and names `--name` with `--if-absent`. An unfinished import whose guard is lost stops with the same advice.

The second rule also ends a known issue: the first rerun of an import that a release before 0.10.0 had finished wrote its bad lines that had become good.

**Limits.** If no mark of an import is left, or an earlier release wrote none since every line was bad, nothing tells a rerun from a first run. An import that an earlier release left unfinished has no copies until its lanes go on.

**Cost.** Each transaction has two more keys, and room for two fewer lines. Each run scans its table's progress.

**Test.** `ImportOnceTest`: the three cases on a shard's loss and on an earlier release fail without the fix.
