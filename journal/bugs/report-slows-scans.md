# Beside a long report, a scan held up claims

Found by a model-run test of PostgreSQL. In `ReportSlowsCalls` a scan took 1.4 s after 700,000 renewals beside an open snapshot, and claims waited 1.2 s for its connection.

**Cause.** A look-up finds a key's [newest era first](../replication/long-snapshots.md). A scan goes up the index, so it steps over every version since the snapshot.

**Fix.** A page ends once it has fetched 5,000 blocks beyond one for each row. A count of blocks, unlike a time, does not shorten pages on a busy machine. It needs `track_counts`, as autovacuum does.

**What is left.** A whole listing still takes as long, and a page still steps over all versions of one key. An index on (key, era descending) would end both, at the price of a second index on every row. I did not build it.

**Cost.** More pages beside a report.

**Test.** `ReportsTest.aPageOfAScanEndsEarlyRatherThanStepOverAllVersionsSinceALongSnapshot` failed without the fix.
