# Members as witnesses of a group's log

Only servers remembered how far a group had committed, and they heard it once a second. So [three rollbacks were served](../bugs/rollback-served.md) while a member ran that had seen more. The options were weighed by argument, and only the chosen ones built.

## What a witness holds

| Option | Verdict |
|---|---|
| Each key's version | It says nothing of a key that the member has released, and another write hides the loss |
| The term and index of the last answer | Enough before an election. After one the group is in a later term, and may use the very term again that it had lost |
| The same, with a checksum of the term's first entry | Needs no log step, but two terms can begin with the same bytes, and a snapshot from an older release lacks the list |
| **The term, a random number that its leader logs first, and the index** | Chosen. `Reigns` keeps where each of the last 1,024 ended, so any mark can be checked exactly |

The index counts only entries that reach the role. My first sketch used the applied index, which after a snapshot may be that of one of Raft's own entries, and so differs between replicas. That would have halted a sound group.

## When it is heard

| Way | What it alone would miss |
|---|---|
| Members tell the coordinators, who add it to their commit marks. A group that has wholly restarted listens for a second before it elects | A witness that is paused, or whose DNS is late |
| Every call shows the mark, and a leader that lacks it answers nothing | Other members are served until the witness calls |
| The lease leader passes marks on to their groups, twice a second | The time before it is heard. But it covers a witness that is idle |

All three are built. Listening for a whole lease would have kept every member that holds one from being late, at 3 s on each full restart. A member without a lease can be late by any time, so the other two are needed anyway.

A member takes another leader's mark only from the answer to a call that showed its own. Otherwise the first answer after a rollback would wipe out the evidence.

## Halting, and not halting

A leader that lacks a mark may merely be deposed. So it stops serving and proposes an entry that records the loss. A deposed leader cannot commit that, so no clock or guess is involved. The entry also makes the halt last over elections and restarts.
A halted replica reports itself as catching up, so `status` and `trust-disk` needed no change.

By then members may hold older values, or a key that has another owner. A halted group says so to the lease leader, which ends every lease once.

| A mark of another history | Verdict |
|---|---|
| Of the coordinator's groups | Ignored. They may begin again at any time, and by a clock that has gone back |
| Of a shard, earlier | Given up, unless the present history began from empty folders with no order. It is that fact which is logged, and not the order, so that a crash before the entry errs towards serving. Other shards outlive a `trust-disk`, and keep their old marks |
| Of a shard, later | A loss. This also halts a cut-off majority that `trust-disk` left out, once it hears of the new history |

Commands are no witnesses: a cluster file may list servers for a shard that was never added, under a name that another has.

## Still open

- With no witness at all, the rollback is served, as `UnwitnessedRollbackIsServed` shows. Every disk is then as it once truly was, and no process knows more, so nothing in the cluster can tell it from a pause.
- A late witness finds the loss, and does not prevent it. Others are served the older data until it is heard.
- A shard server's own commit marks have no random number, so they count only before an election. Coordinators that are rolled back while no member runs and no shard answers still go on.
- A rollback of the coordinators to before a `trust-disk`, or to before they came back empty, is of another history, and members do not report it.
- After `trust-disk` with an old file, a cut-off majority serves whoever reaches only it. The survivor cannot tell it from dead hosts, and refusing would end the rescue from those.
