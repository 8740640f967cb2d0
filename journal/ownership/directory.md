# The directory

## The problem

Any member must be able to find or take any key. The aims were 100 B a key at 10 million keys, 300,000 grants and
1,000,000 look-ups a second from one partition, and a dead owner's keys granted again within 3.3 s.

All figures are from a 32-core virtual machine with JDK 17. Those from real processes were taken at a load of 40 to 150,
mostly once each, so only large differences mean anything.

## How keys are stored

One thread, no sockets, 10 million keys such as `inventory/player-1234567`, G1:

| | Bytes a key | Inserts/s | Look-ups/s | Longest stall while filling | Capturing a snapshot |
|---|---|---|---|---|---|
| `HashMap<Key, Placement>` | 151 | 3.1 million | 1.3 million | 257 ms | 753 ms (a copy) |
| **4,096 packed segments** | 64 | 1.1 to 1.5 million | 1.1 to 1.6 million | 31 to 105 ms | 7 ms |

The first row was a few lines in a throw-away benchmark, and is not in the history. Packing costs insert speed, because a
full segment is copied into one a quarter larger, but the log and the sockets cost several times more than that.

Copy-on-write for snapshots was dropped on paper: keys hash evenly, so the first few thousand grants after a snapshot
would copy the whole table. A segment's records are instead frozen up to their present length, and a later change appends
a record that overrides the frozen one. Writing those 10 million keys (409 MB) took 0.5 s on another thread, and
restoring them 4 s. Expiring the owners of 5 million keys took 3 ms; sweeping them away took 1,821 steps of 0.13 ms.

We guessed that a heap with no object for each key would have no pauses. It has nothing to trace, but G1 still copies
young segments while the table grows. `-XX:MaxTenuringThreshold=1 -XX:MaxGCPauseMillis=20` with huge pages made that worse
(125 and 136 ms). So the servers run on a concurrent collector.

## One partition or several

`./leasehold lab coordinator`, three replicas, 8,192 requests in flight. CPU is that of all three processes.

| Members | Keys | Partitions | Grants/s | CPU a grant | Look-ups/s | CPU a look-up |
|---|---|---|---|---|---|---|
| 16 | 4 million | 1 | 274,000 | 11.9 µs | 600,000 | 1.9 µs |
| 16 | 4 million | 4 | 563,000 | 20.9 µs | 2,296,000 | 1.9 µs |
| 400 | 2 million | 1 | 141,000 and 150,000 | 20 µs | 263,000 and 287,000 | 4.5 µs |

One partition missed both aims. Look-ups scale with partitions at no extra CPU. Grants gain less and cost more, probably
because each log's batches get smaller. With 400 members a socket carries about 20 requests at a time where it carried
500, and a look-up costs more than twice as much.

Followers do not answer look-ups. That could at most triple the rate, which partitions do too, and it would add a hop to
every first touch, since a follower cannot grant. With only the leader answering, a stale answer also cannot outlast an
election.

## Against a computed home

If a key's owner followed from its hash and the list of members, a first look would need no look-up. This was not built,
so the comparison is arithmetic. At 300,000 unsticky operations a second, of which half are first looks, look-ups cost
0.3 cores with 16 members and 0.7 with 400, and each adds one round trip. That is the most that a computed home could save.

It could not replace the directory. A player's keys would live where the hash says and not where the player is, so with 16
members 15 of 16 reads would cross the network, which is what the product exists to avoid. And a change of members
would still need a fenced grant for each key. As a first guess that is tried before the directory, for tables whose first
user seldom returns, it needs no change at the coordinator, and remains worth trying.

## Takeover

Waiters are parked at the leader and woken by the expiry. The lease group pushes the whole list of live members rather
than each expiry: it is a few KB, and stays true at any delay, so it needs no order, acknowledgement or history.

| Killed | Partitions | Keys wanted | Last grant after |
|---|---|---|---|
| 1 of 4 | 1 | 10,000 | 2.7 s |
| 40 of 400 | 1 | 1,800 | 2.95 to 3.04 s in three runs |
| 1 of 16 | 4 | 250,000 | 3.2 s |
| 40 of 400 | 1 | 200,000 | **4.7 s** |

The last row misses the aim. The lease takes up to 3 s, and 200,000 grants at that fleet's rate take 1.4 s more. The
simulation had passed the same case, because work there takes no time. Part of the cost was that each of the 40 expiries
looked at all 200,000 waits. They are now kept by owner, which took the role's own CPU for that case, run without sockets,
from 1,186, 640 and 813 ms to 821, 484 and 542 ms. The real run has not been repeated since. A round of recalls still
looks at every wait, and takes 50 to 200 ms at that size.

Keys with several waiters go to whoever has won the fewest so far. Going by the number of keys owned would give a member
that had just started every hot key.

## Recall

A complaint only brings a recall. A member loses its lease only for ignoring the directory, so one that is cut off from
its peers cannot get them expired. It could still take their hot keys, so no key is recalled for a member that waits for
most of the fleet. The first version judged that by overdue waits alone, and a test showed the first recalls going out
before enough waits were overdue; it now counts all of them.

Ignored recalls are counted, not timed, so a stalled partition blames nobody.

## A known gap

A resend that arrives while its grant is in the log is recognised. One that arrives after it has been applied gets a
second grant, which the member never hears of. That is safe, and heals when someone asks for the key, but until then a
release of the first epoch leaves the entry in place.

## Doubling the partitions

The aim was 1.8 times the grants. `lab coordinator`, single runs, with the three coordinators and all members on the same 8 cores:

| Members, keys | Grants/s on 1, then 2 partitions | Ratio | CPU a grant | Look-ups' ratio |
|---|---|---|---|---|
| 8, 5 million | 259,000, 414,000 | 1.6 | 10.7, 11.3 µs | 2.4 |
| 16, 10 million | 276,000, 411,000 | 1.5 | 9.7, 11.0 µs | 1.7 |

That is a miss. The second run was made in the belief that compiling held the first back, and shows that it did not. With two partitions the
coordinators use 4.6 cores and the members share the rest, and all six logs sync on one disk. Which of those is the limit was not found out, and
it has not been run on separate machines. The CPU of a grant now rises by a tenth with a second partition, where four partitions cost 76% more in the table above.
A leader now gathers changes until its log can start a round, but Raft's own path changed at the same time, and the two were not measured apart.

## 100 million keys

[DirectorySize.java](../programs/DirectorySize.java) fills one partition's table with keys such as `inventory/player-12345678`, in a heap of 14 GiB under Shenandoah. It has no log and no sockets.
This is one run, on two cores that were shared with a test suite.

| | |
|---|---|
| Bytes for each key | 55 are counted, and 62 are on the heap. The directory was 73% full, and shedding begins at 80% |
| The longest stall while it filled | 48 ms |
| Capturing a snapshot, for which the role stands still | 24 ms |
| Writing it | 13 s, for 4.4 GB |
| Restoring it | 21 s |
| Ending a third of 1,000 members; sweeping their keys away | 5 ms; 5.5 s, in steps of up to 25 ms |

So the table holds that many keys as it is, given 140 B of heap for each. Partitions divide the time of a restore among them. Whole coordinators have not been run at that size.
