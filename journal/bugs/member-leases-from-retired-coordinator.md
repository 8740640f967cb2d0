# A running member took its lease from retired hosts

**Found by** a model-run test of PostgreSQL. All coordinators were replaced, the old hosts came back empty, and the real leader was paused for 0.6 s. A direct member's write
was confirmed, and another member then read the older value.

**Cause.** A member looks for the leader of its lease and of its mark separately. The lease went to the retired hosts while the mark stayed, so the database was shown only the real coordinator.

**The first part of the fix.** [The rule for members behind gateways](cut-off-member-keeps-gateways.md) holds for any member whose store checks its coordinator: it takes no lease from one that has no mark. The database gives retired hosts none.
I did not go by whether the member had seen a mark, since another store may write one only when it opens. After a rebuild, direct members therefore rejoin only once one of them has reached the database.

That was not enough. A trial of nearly the same rule read a stale value, as did ending the lease when a mark comes from another history, and the cause of those reads was never found. Members that had turned to the retired hosts also had no lease.

**The second part.** A member [calls no coordinator that it knows to be replaced](retired-hosts-stop-members.md), for its lease, its mark or the directory.

**Tests.** `GatewayRejoinTest.soDoesAMemberWhoseOwnStoreChecksItsCoordinator` and `RetiredHostsTest`. With only the first part, the program's last run read nothing stale, but members were left without a lease.
With both, no write failed and no read was stale in three runs.
