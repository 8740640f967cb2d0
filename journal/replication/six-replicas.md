# Six replicas, to survive a zone and a restart

## The problem

Five replicas over three zones lie 2-2-1. With a zone of two lost, a restart of a third server on its own disk stopped the group until the zone
returned (`FiveReplicasWaitForZone`). The two that never stopped cannot tell "it restarted" from "it committed with the lost two, and its disk was rolled back".

## The options

| Option | Verdict |
|---|---|
| Trust the restarted disk | Loses acknowledged writes when that is wrong |
| Flexible or zone quorums on five | If A, B and a restarted C may go on, then C, D and E may not commit. Any fixed rule gives up some other loss |
| Narrow the quorum through the log, once a bare majority is left | Safe in a model (3.9 million runs on five), and the only way for three or five. Of 243 states of five it gains 18 and loses 3: a cut-off zone returns, and another goes before the widening commits. It needs new log steps, snapshot state and acknowledgements held back from JRaft. Not built |
| A witness | In a replica's place, a write is on fewer disks. As a sixth it would do, but JRaft 1.4.1 has none |
| Seven, or nine | 3-2-2 still stops. Nine work, at 1.8 times the servers |
| **Six** | A write is on four disks, so any three that have caught up include one of them. The restarted fourth only has to make up JRaft's majority |

A model of six, with rolled-back and empty disks, partitions and stale messages, lost no write in 7.0 million random runs of 400 steps. Its exhaustive search
finished for the same rule on four (4.9 million states), and not on six. Each weakened form failed: a poll of two, two votes in full, a commit on three, an
election by three, no 500 ms wait, four bad disks. It left out snapshots, read leases and `replace`.

One case is worse than with five, which survive the loss of their zone of one and a dead server besides.

## The rule

`Election` used to pass on a caught-up voter's grant at once, and hold the others until all had voted. It now holds all grants until those in full meet every
majority, or all have voted. For three that is the same. For five it adds one safe case: a restarted candidate wins with three voters in full.

**During a `replace`** three of the new list may be two of the old. The first plan was to fall back to the old rule then. But that looked only at the new list: it
dropped the outgoing replica's vote, which JRaft may need, and it took "all of the new list" to vouch for the old one. So the rule is applied to each list. The poll after a
restart had the same gap, since a report named one list. At first a replica with two lists reported that it had not caught up. That left a group of six without a leader for good, in 4 runs of 4, if it had lost a zone
and a follower restarted during the `replace`: the follower waited for all of its peers, and the election for the follower. Now the report names both lists, and the poll's rule is applied to each.
Both guards come from reasoning, and have only tests of their own class. They cost one case: a group of three that is between its lists, with the
outgoing replica dead, stops if another restarts, as it would have a moment before.

## Zones

A zone lists hosts, not servers: that is the fact, and a host's zone can be given before it runs anything. A suffix on each address would have been shorter, but people copy
the `coordinators` line into members' settings. A successor does not inherit its predecessor's zone, since `status` would then promise what nobody had said.

## Measured

Twelve real servers on four cores, 20 writes a second, one run. Two of each six were killed. Then the leader of the other four was killed and started:

| Restarted | Start to `ready` |
|---|---|
| The shard's, on its own disk; on an empty one | 3.0 s; 2.3 s |
| The lease group's, on its own disk; on an empty one | 2.5 s; 2.1 s |

No write failed from 2 s after that, and the total was right. Against five, by counting, six cost a fifth more servers and a quarter more bytes from the
leader, and the second answer from another zone in place of the first.

## What six cost a write

`lab run tidewater --members 4 --keys 100000 --rate 100000 --seconds 12 --warm-up 18 --shards 1 --directories 1`, on 32 cores and one disk, in three alternating pairs. The host was short of CPU in the last pair.

| Replicas | Writes' p50 | p99 | The store's cores | The coordinator's |
|---|---|---|---|---|
| 3 | 1.60, 1.69, 1.78 ms | 3.6, 3.7, 3.9 ms | 1.0, 1.1, 1.1 | 0.6, 0.7, 0.7 |
| 6 | 1.93, 1.98, 3.68 ms | 4.8, 5.2, 15.7 ms | 2.0, 1.9, 2.2 | 1.2, 1.5, 1.6 |

There is no distance between these zones, and five were not timed.

## A zone among 96 members

`lab run tidewater --members 96 --replicas 6 --server-weight`, with 18 servers, on one machine of 32 cores. There is one run of each size. The smaller was meant to leave CPU to spare, but its host was short: its cores waited for 708 s in all.
In both, the writes' p99 was 60 to 70 ms before any fault. Neither had a wrong answer or a false expiry.

| Stage | Goal | 500,000 keys, 50,000 calls/s | 200,000 keys, 20,000 calls/s |
|---|---|---|---|
| A zone's servers are killed | Writes back in 2 s | 1.9 s, no error | 1.1 s, no error |
| They return | No call fails | **212 failed** | None |
| Its members are killed too | Every key writable in 5 s | **7.3 s** for 166,000 keys | **6.1 s** for 67,000 |
| They return | No call fails | **2,596 failed** | **4,295 failed** |
| A zone is cut off, and returns | 5 s, and no call fails | 3.3 s, but for only 4,600 keys; none | Not run |
| Each group's leader restarts meanwhile | It serves again | Yes | Calls failed for 5 s, and for 8 s |

So two goals are missed. In the second run the return's errors lay between 2 and 15 s after 38 JVMs had started at once, which points at the CPU; that was not shown otherwise.
With 6 members and 30,000 keys on four cores, all three goals were met: 1.2 s, 3.6 s, and no error at any return.

`cut-zone-link` ran only at that small size. No read took a second, but 23 calls failed in the first 8 s. We take those for writes to owners across the cut, which wait for a recall.
