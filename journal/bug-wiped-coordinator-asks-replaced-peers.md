# An emptied coordinator asks replaced peers

**Open.** Found by a model-run test of the servers. After `set-partitions` and two replacements, the third coordinator was started empty and never became ready.

**Cause.** `Roles.partition` prefers the replicas that were logged when the partition was added, and `replace` does not log them again.

**A way, not tried.** Take the list from the lease group once that has caught up.

**Test.** The program `WipedCoordinatorAsksReplacedPeers`, which is expected to fail.
