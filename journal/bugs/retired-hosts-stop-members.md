# Members went over to retired coordinators, and stopped

**Found by** a model-run test of the fixes to PostgreSQL. All three coordinators were replaced while members ran, and the old hosts came back empty with their old file.
When the real leader restarted, a member went over to them. [The database refused it](second-coordinator-on-postgres.md), so its writes timed out while the old hosts ran.

**Cause.** A `ReplicaGroup` kept its first addresses for ever, and followed whichever of them claimed to lead while its leader was silent. The lease, the mark and the directory each have such a group, so they could also part,
and a member then [read a stale value](member-leases-from-retired-coordinator.md).

**Fix.** Once a coordinator has said who it is, which only one without shards does, the address book binds a member or gateway. Calls to the lease group and the partitions go only to the book's addresses, and to leaders that those name (`Replicas`).
While the coordinator is silent, `FormerCoordinators` asks its former addresses who they are, once a second, with a question that changes nothing. It follows them only if they have a higher generation, or the same generation and history.
So a rebuild on the first addresses, or a `replace` back to them, is still found. No message is new, and clusters with shards are as they were.

| Other ways | Result |
|---|---|
| A member whose store has seen a mark rejoins no coordinator without one | Built: a stale read in the one run. By reading, the rival was [given a mark](rival-coordinator-given-a-mark.md) |
| A mark from another generation or history ends the lease | Built: a stale read in one run of three, and writes timed out in all. The directory probably went over alone |
| Only the book's addresses, in every group of every process | Built: both programs passed once. It has no way back to a coordinator that was rebuilt on its first addresses |
| The first addresses again after a long silence | Not built: an outage that long would bring the fault back |

**Cost.** After a rebuild on addresses that had all been given up, members write again about 5 s after the coordinators are ready, with or without a gateway. Coordinators before 0.7.1 are not found there until the members restart.

**What is left.** A process learns of a `replace` within three seconds. One that was paused or cut off through it still has a retired host in its book, and can go over if all of the old hosts run. It then
[takes no lease](cut-off-member-keeps-gateways.md) from them.
`CutOffMemberStaysWithRetired` shows it. In some runs the member was still out of service 20 s after the old hosts had stopped. That, and two other regressions of this fix, [are mended](alias-taken-for-retired-host.md).

**Test.** `RetiredHostsTest`: two cases fail without the fix, and three guard the ways back. The program showed the fault before, and not in three runs after.

**Since 0.8.0** a member follows [only its own coordinator or a higher generation](../replication/generations.md), which ends `CutOffMemberStaysWithRetired`. `RetiredHostsTest.aRivalOnOneOfTheLastKnownAddressesIsShunnedAndTheLeaseIsKept` took its place.
