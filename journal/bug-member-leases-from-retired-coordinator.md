# A running member takes its lease from retired hosts

**Open.** Found by a model-run test of PostgreSQL, with `MemberLeasesFromRetiredCoordinator`. All coordinators were replaced, the old hosts came back empty, and the real leader was paused for 0.6 s. A direct member's write
was confirmed, and another member then read the older value.

**Cause.** A member looks for the leader of its lease and of its mark separately. The lease went to the retired hosts while the mark stayed, so the database was shown only the real coordinator.

**A part of a fix.** [The rule for members behind gateways](bug-cut-off-member-keeps-gateways.md) holds for any member whose store checks its coordinator: it takes no lease from one that has no mark. The database gives retired hosts none.
I did not go by whether the member had seen a mark, since another store may write one only when it opens.

**Cost.** After a rebuild, direct members rejoin only once one of them has reached the database.

**What is left.** The program passed twice with this, but read a stale value with a trial of nearly the same rule. Ending the lease when a mark comes from another history failed too, in one run of three.
The cause of those reads is not known: the retired hosts may be given a mark unchecked, or a member may turn to their directory alone. A member that has turned to them may also have no lease until they are stopped.

**A way, tried once.** The program passed when a group's calls went only to the addresses in the book. A wrong book would then have no way back.

**Tests.** `GatewayRejoinTest.soDoesAMemberWhoseOwnStoreChecksItsCoordinator`, and the program, which is expected to fail at times.
