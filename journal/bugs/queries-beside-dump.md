# Beside `pg_dump`, queries made other tables' writes fail

Found by a model-run test of PostgreSQL. In `QueriesBesideDumpStopOtherWrites` each query stepped over 100,000 deleted entries, and half of the logins of another table timed out.

**Cause.** `read_indexes` ran a whole batch of queries with no bound on its time, on the connection that claims also need.

**Fix.** A batch ends once it has taken 25 ms, and answers the queries that are done. The lanes then take turns. Equal queries in one batch share an answer. A count of blocks, as a scan has, would not do, since most of these steps are within blocks that it has just fetched. In the program all logins then succeeded, with a p99 of 275 ms, but only 29 of 3,001 queries did. With shared answers all did, since they ask for one page.

**What is left.** One query still steps over all such entries, since nothing can stop an index scan between two rows. So queries stay slow until the report ends, and many different ones can time out.

**Cost.** Smaller batches on a database that is short of CPU.

**Test.** `IndexEntriesTest.aBatchOfQueriesThatIsSlowAnswersThoseThatAreDone` fails on 0.12.0.
