# `trust-disk` missed the members of a rebuilt coordinator

**Found by** `TrustDiskMissesMembersAfterRebuild`. A shard and the coordinators lose their disks while a member runs. `trust-disk --accept-loss` went ahead, and that member saw its keys go back.

**Cause.** The command took "holds no lease" for "does not run". A rebuilt coordinator gives no lease until it has fenced every shard, and it was waiting for the very shard that was lost. So its table was always empty.

| Option | Verdict |
|---|---|
| Refuse until the coordinator admits members | Each would wait for the other |
| List the waiting processes among the members | `members`, `status` and others call whoever is listed, and these have no id |
| Ask the shard who has called it | An idle member calls only the coordinator |
| Have the new history refuse whoever shows a mark of the old one | It would also stop a member that was paused. But other shards show such marks too, and a member whose calls were forwarded has none. Not built |
| **The lease leader notes who asks it for a lease** | Chosen. A request is a fact, and a member that is turned away repeats it at least three times a second |

`ListRunning` gives the holders and those applicants. A leader says that the list is complete only after it has listened for a lease. A process that has never joined is not counted: it has seen no value, so a supervisor may restart the members at once.

**Limit.** A member that is paused or cut off for longer than a lease cannot be told from a stopped one. It shows nothing from its heap, joins anew, and sees the loss that the operator accepted.

**Tests.** `BeginningTest.trustDiskSeesAMemberToWhichARebuiltCoordinatorHasGivenNoLease` failed without the fix. `MandateTest` has the rules of the list.
