# `import` wrote to whichever cluster answered

**Found by** a model-run test of the operator's tools, with `ImportIgnoresClusterId`. Given another cluster's file, whose addresses now led here, it replaced this cluster's values and exited with 0. `export`, `keys` and `tables` read the wrong cluster.

**Cause.** These commands join as members, and a member takes its cluster's id from the first coordinator that admits it. Only the commands that also made a direct call sent the file's id.

**Fix.** The member reports the id that admitted it before its store is opened, and the command refuses any but its file's. Asking the coordinators first would not do: with one address reused, the question and the join could reach different clusters.

**Cost.** None.

**Test.** `CheckedAnswersTest.anotherClustersFileIsRefused`, which failed before the fix.
