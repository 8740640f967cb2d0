# Only an order begins a group

## The problem

Up to 0.7.2, replicas that were all empty began a new group unless something said that it had run. A first start and a start on
lost volumes look the same, so each release added something that might say so: a list of started groups on every server, a note
beside the cluster file, a line that named the coordinators, a list of each group's last replicas. Each had a gap, and seven programs
showed them on 0.7.2:

| Program | What happened |
|---|---|
| `NewMachinesStartNewCluster` | All folders empty and no note: an acknowledged key read as absent. |
| `EmptyStartDisownsTrueFolders`, `UnmountedCoordinatorsDisownTrueFolders` | Empty coordinators began again, and their marks made the true folders look rolled back. |
| `RemountedCoordinatorsReviveOwner` | The same, and back on the true folders they renewed an owner that had been deposed meanwhile. Its reads stayed stale. |
| `OldFoldersDisownTrueOnes` | On old copies a partition refused, but the lease group elected, which disowned the true folders. |
| `OldLeadersReplacementIsForgotten` | `trust-disk` with an old file dropped two live replicas, and a confirmed write. |
| `OldFileHoldsEmptyCoordinators` | The detection of rivals held back the true coordinators. |

## Options

| Option | Verdict |
|---|---|
| One more detection | A missing file permits a new cluster in all of them, and whatever loses the volumes can lose that file. |
| A flag of `server`, or a plain command | Right while people type it. It ends up in a start script, and is then the old behaviour. |
| A line in the cluster file that servers remove | Copies of that file are kept on purpose, and a ConfigMap cannot be written. |
| A ticket that is deleted before it is used | Chosen. A missing file now forbids. One machine needs no new step, since the coordinator finds the ticket. |
| A ticket for every group | `add-shard` and `set-partitions` would need files. The lease group has a log, so it can remember what it has ordered. |

`begin --without-ticket` exists because a Kubernetes cluster is seldom reachable from where `init` ran. It is the plain command after all, so it
asks every server first, and its name says what it skips.

## The design

1. A replica with no log neither stands nor votes for an empty log without a `BeginGroup`. The vote matters: a founder that was cut off
   before its first entry still has its order, and two emptied peers would elect it.
2. An order names a random number of the server's start, so it is void after a restart.
3. The lease leader logs a group as unborn, orders it, and logs its history. Only then is the group fenced, sent members, or given keys.
4. Between learning a server's start and ordering it, the leader has a quorum confirm it. A paused leader with an old registry thus orders nothing.
5. `replace` logs the successor before the shard can take it. `trust-disk` logs the new history, if the registry is still as the command saw it, before any
   replica hears of it. Members are told that history when they join, and name it in their calls.

An exhaustive model of this with the [fence](generations.md) (2 shards, 3 coordinators, 2 wipes, late orders) had 58,684 states and no violation. All six weakened forms failed.
It left out Raft, `replace`, `trust-disk` and restores. Its orders had no start numbers, so it needed a further rule, that a rebuild adopts only a shard which has been fenced. With 2 and 4
no stray history can exist, and that rule would refuse every shard of 0.7.2, so a rebuilt coordinator registers whichever shard has a leader.

Three rules came from the programs, and not from the model:

| Rule | Why |
|---|---|
| If one of a coordinator's groups finds every log short of its mark, the others elect nobody | They share a folder. The lease group logs little, so its old copy often looks current. Waiting for the partitions to elect first would deadlock on one that is unborn or removed; so only evidence holds a group back. |
| A shard that restarts counts only coordinators that have a log | Empty ones now wait for long, and know no marks. They would have vouched for a shard's old folder. |
| A shard that has not caught up takes the lease leader's word on where the coordinators are | With a file from before two replacements it waited for a majority that was gone. |

## Wrong guesses

- The first leader knew from its order, in memory, that the shards were new. The window before it logged that seemed too short to matter, some 20 ms. The simulation
  hit it in 2 of 100 seeds, and the cluster never began. Now a registry is founded if it is empty and the group has never had a member. A coordinator of 0.7.2 that began by itself
  fits that too, so a shard still refuses the order if any server has a mark of it.
- An added partition was ordered with the addresses in its logged map. After a `replace` those are old, and two existing tests hung.
- A rebuilt coordinator was taken to know which shards exist. With only the founding map, a repeated `add-shard` began a used shard again, and `trust-disk` on the lost founder let it serve an intact shard's
  keys as absent. Now nothing is entered as unborn before the shards are fenced, and `trust-disk` refuses while the file lists a shard that the coordinator has not heard of.
- The leader was to gather all replicas' answers before ordering any. That is needless: an order does nothing to a replica that sees a log.
- `BeginHistory` was to carry start numbers too. It overwrites no folder that has a log of its own and was absent, and the registry is told first, so it kept its form.

## What it costs

- Coordinators that lose all their folders wait for an operator.
- `replace` of a shard's server, `add-shard` and `restore` need the coordinator's leader.
- `trust-disk` on coordinators is gone. It could reuse epochs, and a rebuild loses nothing.
- A rebuilt coordinator has no record of a shard that has had no leader since. `trust-disk` then needs the operator's word, `--as-listed`, where the other shards' servers used to remember.
- Groups begin in turn, so a first start is slower. Three coordinators and a shard of three, on four cores, in alternating runs, were all ready after 4.8, 5.0, 5.1 and 4.9 s,
  against 4.4, 4.1, 4.3 and 4.0 s on 0.7.2. The first write still came a second sooner, since the fence lets a new cluster skip the wait for earlier leases.

Servers' facts are now a record, `ServerFacts`. The lines of text remain only as the form for 0.7.2, and in two files. Nine classes of detection went, 695 lines. The check that files agree on the
numbers of shards and partitions stays, as one class, since an empty server that joins a living group gets no order that could tell it.

## What no design can fix

`UnwitnessedRollbackIsServed` puts every folder back while no process runs. Take a second run, in which the cluster merely stops at the time of the copy. Every byte that a process can read is
the same in both, the ticket is gone in both, and the second must be served. The clock does not help, since a stop may be long. Inode numbers would catch that program's `cp`, but no snapshot of a volume, and would refuse an
honest move. Asking for an order at every cold start would pass the program, but makes each power cut wait for an operator who knows no more. Only memory outside the rollback helps, so the manual says not to restore the coordinators' volumes with the shards'.

## Two faults of SOFAJRaft 1.4.1

Both were read in its source, and are fixed upstream after that release.

| Fault | Here |
|---|---|
| `changePeers` probes a new replica before it listens for the result. If the replica is already current and answers first, the change waits for the next entry | A repeated `replace` on an idle shard could meet it, since two threads do those steps. The leader now appends an entry that changes nothing after each such order. The race itself was not reproduced. |
| If stepping down at a vote's timeout throws, the node's lock stays held | Not reachable. That step keeps the term, so it writes nothing. The check that can throw compares the term with one that the snapshot executor was given earlier, and no assignment lowers the node's. Our own code in it only counts down a latch and completes a future. |
