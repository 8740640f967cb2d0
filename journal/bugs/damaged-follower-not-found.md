# Nothing found a follower that an old upgrade had damaged

**Found by** reading, as J42: what [the reused buffer](reused-buffer.md) had done to a follower stayed there, and showed only once it led.

**Cause.** Nothing compared the replicas' states.

**Fix.** `ReplicaComparison`. Once a group has level 0.11, its leader logs a step at which each replica digests its keys, versions and values. The leader logs the digest of a majority, and a replica with another exits, as with a damaged file.
Rounds are repeated, after ten minutes and then twice as long each time, until all replicas have agreed once.

| Option | Verdict |
|---|---|
| Compare all the time, or at each start | Not built. It reads every row on every replica, and since 0.8.0 each entry has its proposer's checksum |
| Digest the records as they are stored | Not built. Releases have kept patches and marks in different ways, and a false alarm stops a server |
| Only report it | Not built. The damaged replica would still lead some day |
| **Once, for shards whose snapshot an earlier release wrote** | Chosen |

**Still open.** If the damaged replica has led and refilled another, the sound one is outvoted. Nothing says which is right, which is why its folder is to be moved away, and not deleted. If all three differ, that is only logged.
The damaged one may lead until the first round ends, or after a restart until the next. Receipts, history and timers are not compared.

**Cost.** One read of all rows at each replica after the upgrade.

**Tests.** `ReplicaComparisonTest`, with the damage at the leader and at each follower, and the open case. It replaces the case of `KnownRepairIssuesTest`. On real processes, replicas of 0.9.1 and 0.10.0 were upgraded under puts, deletes and erasures, and agreed.
No damaged replica was tried on real processes.
