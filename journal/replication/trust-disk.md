# What `trust-disk` orders

The command had two meanings. With a peer silent it vouched for one disk, and the group went on in its old history. With every replica present it accepted a loss, and a new history began.
Each server chose between them from what it had heard so far. Three bugs came from that choice: [one](../bugs/trust-disk-overwrites.md) lost the last copy, and [two](../bugs/trust-disk-stays-down.md) left a shard down.

| Option | Verdict |
|---|---|
| Keep both meanings, and take the second when there is a sign of loss: an empty disk, or a log behind the commit marks | Members could run on in the common case of a dead host and a clean restart. But marks travel once a second, so a disk that lacks only the last writes shows no sign, and both harms remain. Not built. |
| Let the returning replica notice that committed entries are being overwritten | It knows only the marks, with the same gap. Not built. |
| **Every order is a loss** | Chosen. It has one meaning, and needs no guess. The price is a stop of all members, and one refill, when the disks were whole. |

## The order

| Part | Why |
|---|---|
| The command picks the history's first term | Servers that each picked their own could leave one another behind, now that a running replica refuses a later history. A server goes higher only if the commit marks are of a later one still. |
| It names who is present, and they must all vote | With four of five present, a majority could elect a log that is not the newest. |
| It carries the file's list of replicas | `replace` needs a leader, so nothing else can give a group new addresses once most hosts are gone. JRaft's `resetPeers` returns early if it has that list already, and would keep the old half of an unfinished change, so it is called twice. |
| Each replica then takes JRaft's list for its role | JRaft tells a state machine only of lists that came by a joint change. The first version missed that, so the leader went on naming the dead servers. The new check in `status` showed it. |
| Running replicas get it too | Without it they refuse the new history, which is what protects one that was frozen. |

A replica that was left out refuses votes and drops answers of the new history. It exits only on hearing a leader. Exiting on a request for a vote would stop a replica whose order is still on its way, whereas a leader exists only once all who were present have voted.

## Still open

- The orders leave together, and each raises a term on disk. If the command died between them, a second run saw two histories and refused. [It now looks at their entries](../bugs/trust-disk-second-run.md).
- When the list of replicas changes, old servers that were cut off and are still running could form a majority of the old list. The command refuses if it can reach one.
- The lease group cannot be asked about members while it has no leader, so its own order was given without that check. [It now hears them](../bugs/trust-disk-on-leases.md).
- With an old cluster file, silent replicas that the file lacks may be a majority of the real group. The rescue through `replace` looks just the same from the survivor, so a refusal would end that too. [The operator must now name them](../bugs/trust-disk-old-file.md).
- A replica of an earlier release that was cut off, and has not restarted, has no check for a later history (from reading).
- If the command's clock is behind the commit marks and only some replicas have seen those, they begin different histories and elect nobody (from reading). Nothing is overwritten.

Servers of an earlier release were at first sent the old order. That [failed in two ways](../bugs/trust-disk-old-servers.md), and the command now refuses them.
