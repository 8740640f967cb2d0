# An empty coordinator was ready before it had the added partitions

**Found by** a model-run test of the servers, with `WipedCoordinatorReadyTooSoon`. After `set-partitions`, the coordinators' folders were replaced by empty ones, each once the one before had
printed `ready`. Most replicas of the added partitions ended up empty, and they never served again.

**Cause.** `ready` waited for the partitions that the server knew of at its start. An empty server knows only those of the cluster file, and learns the rest from the lease group.

**Fix.** Once the lease group has caught up, `ready` and `/ready` also wait for the partitions of the last map that it applied.

**Cost.** None.

**Test.** `AddedPartitionsTest` failed without the fix.
