# Simulating lost disks

## The problem

[The seeded simulation](../testing/simulation.md) gives each group one true log, so no disk of it can be old or empty. About half of the server lay outside it: the restart rule, the servers' memory of each other, and the repair commands.
48 of 276 bug entries mentioned that half, whose rules met only in slow tests of real processes. The models of the new rules had left out `replace`, `trust-disk`, and a rebuild while a shard is lost.

## Options

| Option | Outcome |
|---|---|
| Our own Raft in production | Rejected. It would put new consensus code under users' data |
| SOFAJRaft itself under seeds | Not tried. It reads the system's clock, and its threads wait for each other |
| The rules written again over the true log | Not built. It would test the copy |
| **A small Raft that stands in for SOFAJRaft's node** | Chosen. It takes the same messages and calls, so the server needed only three interfaces: `ReplicaDisk`, `Rounds` and `CommandNode` |

`./leasehold sim --recovery` runs the production restart rule, elections, reception, witnesses, servers' memory, registry, roles, and the parts of `replace` and `trust-disk` that talk to the cluster.
Its members only count versions up, with no engine, so that a check can forget a shard's writes when an operator gives them up. Clocks are up to an hour wrong. 300 seeds take 22 s on four cores.
Rebuilds also run in up to a fifth of the ordinary seeds, with whole members, transactions and changes of shape, but with no registry.

Not simulated: SOFAJRaft, snapshots, torn or unsynced writes, hand-overs of leadership, servers of 0.7.2, PostgreSQL, and a change of shape together with a lost disk. The `begin` and `rebuild-coordinator` commands are stood in for by tickets.

## What it found

| Seeds | Failure | Fix |
|---|---|---|
| 26 of the first 800 had its symptom | Coordinators that restarted between their first election and the registry's first entry never ordered any other group. That they were founding was known only in memory | An empty registry in a group that never had a member says so |
| 1 of 300 | Just after a rebuild, `trust-disk` with a clock that was behind began a history below the one that it gave up. The shard halted. The replica had obeyed before it had heard the other servers' marks | It waits for them |

[Generations](generations.md#what-the-seeds-found) has four more, from the ordinary seeds.

## Rules taken out

Each run stopped at its second failure.

| Taken out | Seeds | Failed, of those run | How |
|---|---|---|---|
| Only an order begins a group | recovery | 3 of 12 | A written key was claimed at version 0 |
| An order names the server's start | recovery | 2 of 6 | A late order began empty coordinators, and the cluster did not recover |
| A ticket is spent | recovery | 2 of 68 | A written key read as absent |
| A registered group is never ordered, nor one with a mark | recovery | 3 of 13 | The same |
| A mostly empty group waits | recovery | 2 of 110 | The last write was lost |
| Other servers' marks | recovery | 2 of 9 | Snapshots were served |
| A restarted replica's vote counts less | recovery | 3 of 10 | A replica never served again |
| `trust-disk` goes by the registry | recovery | 2 of 8 | It went on without the true replicas |
| The store grants the generation | ordinary | 2 of 51 | No member came back |
| A shard bars lower generations | ordinary | 2 of 49 | An old epoch landed |
| Nobody is admitted before every fence | ordinary | 2 of 180 | No member came back |
| The wait for earlier leases | ordinary | 2 of 59 | Two owners |
| A barred claim learns no epoch | ordinary | 2 of 95 | Two owners |
| After a gap, renewals wait for the store | recovery | 1 of 150 | A stale read from a heap |
| A member follows no lower generation | ordinary | 1 of 86 | A member went back to a retired coordinator |

Two of these at first passed 250 seeds, and both times the run was too kind. The survivor of a mostly empty group had always had every write, so it is now cut off just before.
And a member without a lease released its keys or had its commits refused, so a revived lease had nothing to show.

The last rule at first passed 750 seeds, and there a check was missing. On the bundled store the fence keeps such a member from every value, and the retired coordinator exits, so it only loses its keys and comes back.
The simulation now requires that a process's member ids rise. Without the rule seed 79 fails, where that run stopped, and with it 1,000 seeds pass. But one of the runs with `--fault THROW`, seed 359, then failed with the rule in place.
A coordinator says who it is in a message of its own, and the member had taken a lease that came without it. An id carries its generation, so a member now gives back any that is below its last.
Seeds thus show that the rule is kept, and not that a value there depends on it.
