# `replace` waits for a partition that never had a leader

**Open.** Found by a model-run test of the servers. A coordinator died just after `set-partitions` had added a partition. `replace` and `set-partitions` both hung.

**Cause.** A first election needs every replica, and `replace` needs a leader.

**A way, not tried.** Let a partition that has never logged anything begin with the lease group's present replicas.

**Test.** The program `ReplaceWaitsForUnbornPartition`, which is expected to fail.
