# Growing a group to six while it serves

## The problem

[Six replicas](six-replicas.md) survive a zone and a restart, but a group kept its size. A shard could be swapped for a new one by moving every key. The coordinator could only be rebuilt.

## The options

| Option | Verdict |
|---|---|
| One server at a time | The leader sends one snapshot at a time, and no commit waits for a newcomer. But four lie 2-1-1, which one zone stops, and a stopped command would leave them so. Not built |
| **All at once, through JRaft's two lists** | The group has its old size or six, and the leader finishes the step by itself. Commits need a newcomer at once, which may lack up to 1,000 entries |

It is the change that `replace` makes, so both are a `ReplicaChange`, and there is no new message or log step. A folder's `identity` keeps the size that it began with, and six is accepted in its place.

## What the restart rule had to learn

A restarted replica took its group from the cluster file until a peer that had caught up said otherwise. With only the command built, 10 of 150 seeds of `sim --recovery` stayed down, among 24 growths.

| Case | Why it went wrong | Now |
|---|---|---|
| The file lists six, the group is three, and all restart | Each waited for servers that may never start | The shorter list counts once all of it has answered, and no log has a longer one. [Later](../bugs/three-old-disks-undo-growth.md), only among four answers |
| The same, at the coordinators | They waited for four answers about commit marks | They need three of six, which meet every majority. Shards still need four |
| The file lists three, the group is six, and a new server leads | The first three asked only each other | Until it knows a leader, a replica asks everyone that a peer's log names |
| The file lists three, and the other two are lost | The third had nobody to ask. The seeds missed this, and a model-run test of real servers found it | It also asks those of its own log, if that has more |
| A file of three, and a peer shows the six | The poll had begun without the 500 ms wait that more than three need | It begins again, with a new nonce. From reasoning; `RestartRuleTest` has it |

Only a list of another size is taken from a peer that has not caught up. For a `replace` the same rule would let a retired server that came back empty stand in for its successor.

**The command waits for the old servers too.** Six must bear two bad disks. If one of the first three had missed the growth, and the other two went back to earlier disks, all three would agree that they are the group. That too is from reasoning.

After that 3,600 seeds ran, with 864 growths drawn, and two failed. Both had started the coordinators on snapshots that lacked no entry. Those rightly served, which made the true folders the old ones, so that scenario now waits until the group has logged more.

If all three new servers restart in the moment between being taken and catching up, and an old one is emptied too, four of six count as empty and the group may wait for `trust-disk`. No seed reached that.

## Measured

One run, with seven servers and the member on four cores: a shard of 400 MB grew from three to six in 14 s, under 500 writes a second. None failed. The longest took 698 ms, against 31 ms before. Three JVMs started meanwhile, and their part in that was not separated.

## A `replace` that is stuck

A group of three with a dead server needs that server once more if another restarts, and `replace` has by then taken it out of the file. Its successor cannot answer for it, since the old one may only be cut off.
A line in the file would be refused by earlier releases. So a server that the file lacks asks the listed ones, and runs if their logs still name it (`OutgoingServer`).
Up to 0.9.0 a status showed only the newer of two lists, so between them the earlier file was still needed. The question now names the server, in a field that earlier releases ignore, and is answered with the older list if that has it.
A new message would have needed a level, and the restart rule's poll, which has both lists, is open only to the group's own Raft ports. `OutgoingServerTest` writes both lists into two stopped logs, and failed without that.
