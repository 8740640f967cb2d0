# Many topics stalled writes on PostgreSQL

**Found by** a model-run test of the limits. With 20,000 topics, `ManyTopicsStallPostgresWrites` saw new topics' first events time out, and other tables' writes with them.

**Cause.** Every 5 s, one transaction of the purge visited each topic that there had ever been. It held the lock that a new topic's commit needs, and that commit's whole batch waited.

**Fix.** `purge_history_range` takes 256 tables and feeds at a time, and `HistoryPurge` walks the ranges. One that has much to drop takes turns with the rest.
A time limit on the old call's random order would have let a busy feed outgrow its purge.

**Test.** `HistoryPurgeTest`. In the program no write fails, and the slowest took 0.3 s.

**What is left.** Gateways and direct members of earlier releases still purge all at once. A pass, and each commit's look at the settings, still cost more with each topic.
