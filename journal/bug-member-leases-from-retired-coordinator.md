# A running member took its lease from retired hosts

**Found by** a model-run test of PostgreSQL, with `MemberLeasesFromRetiredCoordinator`. All coordinators were replaced, the old hosts came back empty, and the real leader was paused for 0.6 s. A direct member's write
was confirmed, and another member then read the older value.

**Cause.** A member looks for the leader of its lease and of its mark separately. The lease went to the retired hosts while the mark stayed, so the database was shown only the real coordinator.

**Fix.** [The rule for members behind gateways](bug-cut-off-member-keeps-gateways.md) holds for any member whose store checks its coordinator: it takes no lease from one that has no mark. The database gives retired hosts none.
I did not go by whether the member had seen a mark, since another store may write one only when it opens.

**Cost.** After a rebuild, direct members rejoin only once one of them has reached the database.

**What is left.** A member that has turned to the retired hosts may have no lease until they are stopped.

**Test.** `GatewayRejoinTest.soDoesAMemberWhoseOwnStoreChecksItsCoordinator`.
