# A coordinator without threads dropped a new map of partitions

**Found by** a model-run test of the fixes to the servers, with `CoordinatorMissesNewPartitions`. The coordinator stayed live and ready, and `set-partitions` waited until it was restarted.

**Cause.** The fix that makes a coordinator wait for added partitions started their thread through a future, which kept the `OutOfMemoryError` to itself.

**Fix.** A thread that cannot be started is the server's failure, as it is for a replica, so the server exits.

**Test.** `PartitionsTest.aMapThatFindsNoThreadStopsTheServer`, which failed before the fix.
