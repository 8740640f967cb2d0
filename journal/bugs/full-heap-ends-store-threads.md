# A full heap ended the threads that reach PostgreSQL

Found by a model-run test of PostgreSQL. In `FullHeapEndsStoreThreads` a direct member stayed ready and live, and never wrote again.

**Cause.** The connections' threads, the upkeep and the migration caught no `Error`. One could also leave a lane counted as busy, or drop the requests of a batch.

**Fix.** Each of those threads goes on after a pause. A connection records what it is counted for, so that this can be taken back at any point, and its driver connection is discarded. A batch is settled again until that succeeds, and a reply is given only once.

**Cost.** None measured; a few field writes for each batch.

**Test.** `FullHeapTest` in `postgres-tests` throws the error in the driver, in the hand-over of replies and in the upkeep. Without the fix all three ran into the test's time limit.
