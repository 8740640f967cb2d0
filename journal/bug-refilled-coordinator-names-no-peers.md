# A refilled coordinator reports no replicas

**Open.** Found by a model-run test of the servers. `set-partitions` said that the coordinators were an empty list.

**Cause.** `CatchUp` takes the list of replicas once, which can be before JRaft has the snapshot's.

**A way, not tried.** Take it again when a snapshot has been loaded.

**Test.** The program `RefilledCoordinatorNamesNoPeers`, which is expected to fail.
