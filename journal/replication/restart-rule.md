# A replica that returns with an old or empty disk

## The problem

Raft assumes that a replica remembers what it acknowledged and whom it voted for. A restored volume or a new, empty one
breaks that, and the replica cannot tell. With a write on two of three replicas, wipe one of the two and stop the other:
the remaining pair elects a leader that lacks the write. With the rule switched off, JRaft did so in both cases of
`ReplicaGroupTest.nobodyLeadsWithoutAWriteThatOneReplicaForgot`, the wiped disk and the rolled-back one.

## Options

| Option | Verdict |
|---|---|
| Trust the disk unless it is empty | Misses a rolled-back disk, and cannot tell a wipe from a first boot. |
| A marker written at a clean stop | A backup taken after a clean stop has the marker too. |
| Rejoin under a new identity, by a change of membership | Needs a leader, so a group that restarts as a whole never comes back. |
| **Distrust the disk at every start** | Chosen. The first three were rejected by argument, and not built. |

The rule is `RestartRule` (poll, then copy up to the leader's last index) and `Election` (until then, only unanimous
elections). Neither does I/O. JRaft is not changed: `RaftLink` refuses what the rule forbids, each vote says whether its
sender has caught up, and `RaftCalls` holds doubtful grants back from JRaft until every replica has granted.

A replica that is copying does acknowledge entries, once its poll is complete. Those acknowledgements are true, and
without them a leader with one other dead replica could never commit up to the index that the copy must reach.

Its vote [counts in full](votes-while-catching-up.md) for a candidate whose log reaches that index.

## What it costs

From starting the JVM to caught up, for a killed leader of three under 1,000 entries a second: 749 to 947 ms in six
restarts, on a busy machine. The real price is availability. With one of three dead, restarting a second stops the group
until the first address answers again or an operator runs `trust-disk`.

`trust-disk` is an order to a running process and not a start-up flag, because a flag stays in a service file and
switches the rule off for good.

## What the first statement of the rule missed

- **Five replicas, and a polled peer that has forgotten too.** Three answers meet every quorum only if those three
  remember. So a peer that is itself catching up counts only when all four have answered.
- **Five replicas, and a vote in flight.** The poll can miss the one candidate that holds this replica's forgotten vote,
  and the replica could then vote again in that term. A candidate now counts grants for 500 ms, and a replica of five
  waits that long before it polls. This is the only use of clocks for safety in the log, and it needs only their rates.
  Both holes were found by reasoning; no run has produced them.
- **Who "all" are.** The first version took the voters from the start-up poll as well as from the log. After a
  replacement, a long-running replica would have waited for the replaced one's vote for ever.

## Checks

Each part was taken out in turn.

| Taken out | Caught by |
|---|---|
| all of it | the scenario above, at both disks: a leader without the write |
| polling enough peers to meet every quorum (one of two instead) | six of `RestartRuleTest`'s scenarios; the one above still passes |
| copying the leader before voting | the scenario above: the write is gone once all three are back |
| unanimity for a replica that is catching up | the same |

`ReplicaChurnTest` writes steadily while it kills, stops, cuts off, wipes and rolls back a minority, or restarts
everything. Two seeds of 60 faults, each on three and on five replicas, lost no acknowledged write:

    mvn -Dquick -pl leasehold-server -am test -Dtest=ReplicaChurnTest -Dchurn.faults=60 -Dchurn.seed=2

Its crashes keep the page cache, so it says nothing about syncs. `FileLogTest` covers torn and damaged files.

## Every disk at once

The rule needs one disk that remembers. For a group that has none, see [silent-losses.md](silent-losses.md).
