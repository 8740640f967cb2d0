# On PostgreSQL, retired coordinators began a second coordinator

**Found by** reading, when [the same was fixed](unwitnessed-coordinators.md) on the bundled store. A program then showed it on separate processes: three coordinators were replaced, and the old hosts came back
empty with their old file. A member that joined them wrote 2, and a member of the real ones went on reading 1. With the second member on the real coordinators it read 2.

**Cause.** Only the shards' servers said where the coordinators are. With PostgreSQL there are none, and a coordinator with no mark looked like one that had been rebuilt.

**Fix.** The lease leader sends `CoordinatorIs` with each mark and each new lease: its generation, history and servers. A process shows that to the database before its next call, whenever it or the
server has changed. The database keeps the last that it accepted, and `coordinator.sql` has the rule for a successor.

A member that goes through gateways never calls the database, and may still know the real coordinator's gateways. So where the file lists gateways, a coordinator with no mark takes no former member back. A new member
learns of gateways only from its coordinator.

| Option | Verdict |
|---|---|
| Refuse an empty coordinator while the database sees marks being renewed | It passes while the real fleet is stopped, and both then serve |
| The newest coordinator wins, and the database shuts out the other | Hosts that nobody meant to start would take the cluster down, while its members still read from memory |
| Addresses alone | After the retired hosts had got in first, the real ones would look like a replacement |
| A token in the mark | A process of 0.7.0 drops it when it renews the mark |
| A new table or column for the note | It would be missing from grants and from logical subscribers, and a column needs a lock |
| **Generation, history and servers, in the fixed row of `receipts`** | Chosen |

**Cost.** One more call at a process's start, after a `replace`, and on a new server. Empty coordinators on mostly new addresses need `rebuild-coordinator`.

**What is left.** Processes and coordinators before 0.7.1 make no check. A file with no gateways needed [another fix](cut-off-member-keeps-gateways.md).

**Tests.** `OneCoordinatorTest`, and `LeaseRoleTest.behindGatewaysAMemberIsTakenBackOnlyOnceTheDatabaseHasAcceptedTheCoordinator`.

**Still open.** In `OldMemberJoinsRetiredCoordinator` a direct member of 0.7.0 joins the retired hosts, and a member of the real ones reads a stale value. No fix was built: the old member tells the database nothing of its coordinator,
and it must be served during an upgrade.
