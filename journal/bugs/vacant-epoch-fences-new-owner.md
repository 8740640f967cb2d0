# A remembered vacant epoch fenced a new owner

**Found by** a model-run reading of the servers. A member's write found a key vacant, and timed out before it had claimed the epoch. The member was cut off, and the coordinator came back empty with its clock an hour
earlier than at its first start. The member then wrote 2, and the key's new owner went on reading 1.

**Cause.** Empty coordinators take their first epoch from the clock, so the new owner's was below the remembered one. An epoch that has been claimed does no harm, since the store makes the new owner outbid it.

**Fix.** A member remembers a vacant epoch only once a commit has landed under it, its own or a borrower's. It starts to use an unclaimed one only within a lease's length of asking, since empty coordinators grant nothing for that long.
The second rule covers a read of the row that is answered late. After that time the write asks for a grant.

**A first form** went by whether the member's lease held. It changed runs of `SlowStoreTest` that have no fault at the coordinator, and one failed. By reading, a member whose join has waited starts with a lapsed lease, so its first writes took grants.
With the age of the answer, the same ones of eight seeds pass as before. That case, `aStoreThatSuddenlyTakesMostOfTheTimeoutFailsAFewCallsAtFirst`, fails on 10 of 30 seeds without any of this.

**Cost.** While the coordinator is away, a member cannot write a vacant key on which its last write committed nothing.

**What is left open.** A claim that is already on its way, or is sent again, can arrive at any age, under a vacant epoch or a granted one. So can that of a member which stands in for a handed-over or fenced epoch that was never claimed.
It takes a member that is cut off from the store too, while the coordinators come back empty with an earlier clock. The program `LateClaimFencesNewOwner` shows it for a granted epoch, in three runs of three and not in its control. A member could decline to commit after so late a claim, which I did not build: a commit that claims would still be open.
No member can call back what its socket holds. Closing that needs epochs that never go back, which only `rebuild-coordinator` gives.

**Tests.** `UnownedWritesTest.anEpochThatWasNeverClaimedIsNotUsedALeaseLater`, and `oneThatWasClaimedIsUsedWhileTheCoordinatorIsAway` for what must go on working. The program read the stale value before, and not in three runs after.

**Since 0.8.0** [the store grants the generation](../replication/generations.md), which ends `LateClaimFencesNewOwner`. `ShardFenceTest`, `MandateTest` and the seeds with rebuilds took its place.
