# A rebuilt partition took its predecessor's map

**Found by** a seed of the simulation, which ended with "a change of shape does not end". A survey of the old coordinator, 496 ms late, reached an empty partition of the rebuilt one.
That took the survey's map, of version 13, and later passed it to its own lease group, which was adding other partitions under those numbers. On real connections this needs an old coordinator that was left running.

**Cause.** Partitions followed the shards' rule, that a higher version is true whoever shows it. Shards outlive a rebuild, but the partitions' versions begin again at 0.

| Option | Verdict |
|---|---|
| Put the generation in every message of a move | New forms of several messages, some of which are logged |
| **Take only maps that the lease group's replica in the same process has applied** | Chosen. Every true map gets there, so a newer one is told to wait. The price is that a change of the partitions waits for a replica that lags |

The simulation's partitions now read that replica's map, as real ones already did. That changes the seeds' schedules, so the test is
`DirectoryRoleTest.aRebuiltPartitionTakesOnlyAMapThatItsOwnLeaseGroupHasLogged`, which failed without the fix.

A map of the very same version [needed a second fix](move-from-retired-partition.md).
