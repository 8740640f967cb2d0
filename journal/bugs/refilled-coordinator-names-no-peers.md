# A refilled coordinator reported no replicas

**Found by** a model-run test of the servers, with `RefilledCoordinatorNamesNoPeers`. `set-partitions` said that the coordinators were an empty list.

**Cause.** A replica takes JRaft's list of replicas when it has caught up. JRaft counts a copied snapshot as applied just before it takes that snapshot's list, so an empty or older list overwrote the right one.

**Fix.** A replica that has applied nothing beyond a snapshot keeps the snapshot's list. Skipping only an empty list would have left the case of an older one. It costs nothing.

**Test.** `RefilledReplicaTest`. The fault is a race, so the test refills eight times.
