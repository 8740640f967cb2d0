# Changing the shape under load

## The problem

The numbers of shards and partitions were fixed for life, and partitions stopped at four because each took two ports. The aim:
add and remove both while serving, survive any death midway, and have no call fail or wait over 250 ms.

## The map

A key's slot was already `position × count ÷ 2³²` of a 32-bit hash, so every old cluster has a map of equal ranges, version 0. No
record changed. The price is that records are not in the order of positions, so a move scans its whole source.

| Who decides which group has a key | Verdict |
|---|---|
| The coordinator, with a version in every request | Bytes on every call, and a group must still be stopped from serving between two versions. |
| **Each group's own log. Every other copy of the map is a hint** | A group checks each step's keys when it applies the step, and redirects with its map. A request is unchanged; a member pays one small object for each call. |

Because maps are hints, a member may take any map that it is sent, even an older one. That made a rebuilt coordinator, whose
partitions start again at version 0, a case that needs no code.

Moves are made one at a time, so versions form one line, and the target's adoption is what creates the next one. A source that sees a
newer map from anywhere therefore knows that its move has happened. Moves in parallel would be quicker for twenty shards, and would need
a version for each range.

## The move

| Option | Verdict |
|---|---|
| Stop the range, then copy | Seconds, unless ranges are tiny, and each tiny range would cost a full scan. |
| The target fetches each key at its first use | No pause, but two groups share a range for minutes, and every read, scan, backup and commit across shards must know that. |
| Clone the shard's snapshot and drop half on each side | Quick for a split, no help for a merge, and it needs the replication layer. |
| **Copy while serving, follow the changes, seal briefly** | The same code for shards and partitions, behind `Cargo`. |

Changes are caught where records are written, not where steps are applied. So the copy knows nothing of rows, patches, receipts
or erasures. A change must not overtake the scan's
older page, so it waits until the scan has passed its key. Past 32 MiB of those the scan takes a new view, and they are dropped.

A prepared write is not moved but waited for. Moving it would mean that its home must find it again, and that its decision names
other shards than it did. A lock lasts two rounds, and asking its home ends it. A shard is removed only once it owes no decision, so
a question to a removed shard has a known answer: aborted.

The copy lives in the leader's memory, and starts again after an election. Resuming would need the changed keys in the log or on
every replica. That is worth building when a shard takes longer to copy than its leader lasts.

## Taking the rules out

One seed in three changes the shape throughout its faults, about five changes a seed. 6,000 fresh seeds passed. With one rule taken out:

| Rule | First seen |
|---|---|
| A sealed range is not served | in 13 seeds |
| Changes during the copy are sent | in 23 |
| A partition's last epoch moves | in 36 |
| The target forgets the heads that it had cached | in 90 |
| The move waits for locks | in 137 |
| A new leader asks the target before it unseals | in 1,332 |
| The floors of purged keys move | once in 3,000 |
| Left-over records are swept before a range returns | once in 3,000 |
| A direct read at the target waits out the last commit | not in 3,000; `MoveTest` fails |
| A shard is not removed while it owes a decision | not in 3,000; `MoveTest` fails |

## What the pause really is

We expected the seal to be the problem. It held keys for 9 to 38 ms in nine of ten logged moves, and once for 93. The long waits were
elsewhere. These are single runs of `lab run tidewater --members 4 --keys 200000 --rate 15000 --shards 1 --faults reshard`, with all
13 stock JVMs on 8 cores and a shared disk. None had an error.

| | Longest read, write | Write p99 of the worst second |
|---|---|---|
| The whole share at once | 543, 767 ms | 680 ms |
| A twelfth first, and the sweep a second later | 242, 404 ms | 324 ms |
| And the preferred leader in place first | 135, 147 ms | 90 ms |

The new shard's JVMs had never run a commit. In the second row the worst second was a change of leader: a new group hands over to its
preferred leader after ten seconds, which fell just after the move, onto a replica that had only ever followed. `add-shard` now waits for
that. The third run also had half an hour's other work on the store and on Raft in it, so not all of its gain is from this.

## Partitions without ports

| Option | Verdict |
|---|---|
| More ports | Each server's ten are documented, and open in firewalls. |
| The group's name in every message | One thread would read for all partitions, which is the limit that partitions are there to lift. |
| **The name at the start of a connection** | The port's owner reads it and hands the socket to that partition's thread, before TLS. Nothing is added to a message. |

The name sits in the address's host, as in `directory-5@10.0.0.1:7400`, so the maps, Raft's list of peers and the greeting carry it unchanged.

## What went wrong

- After `replace`, the running coordinators still have the old cluster file. Each began a new partition with its own list of
  replicas, and the partition never started. The simulation has no replacement; a run of the commands by hand found it. A new partition now takes its list from the map.
- The warm-up's stand-in servers answered the question for the map with something else, which cost a starting member its lease when the machine was busy.
- The first test of the 250 ms limit failed at 595 ms for a reason of its own. Its values grew with every write, until two no longer fitted in a simulated member.

## New servers stalled the old ones

On one machine, a run of `trades` with `--faults reshard` lost 16,000 calls while six new servers started, before any key moved. We suspected their log files' zeros and syncs. It was their memory.

On 6 cores, with 4 members, 15,000 calls a second and three new servers of 1,700 MiB, one run of two had 6 errors and a write p99 of 2.3 s while they started. The kernel took four fifths of all cores for 3 s, and waits for the disk *fell*.
Each JVM touches its heap on all of its collector's threads, and a virtual machine's host must map each page that is new. So we started three bare JVMs of 3 GiB, which use no disk, beside a steady run, three times each in turn:

| | They took | The kernel's time | Write p99 of the worst 5 s |
|---|---|---|---|
| As shipped | 6.8, 1.7, 0.9 s | 25, 5, 3 s | 449, 40, 27 ms |
| No huge pages | 2.5, 1.7, 1.6 s | 6, 6, 6 s | 161, 26, 37 ms |
| **One thread for the collector** (c128947) | 10.3, 8.2, 10.9 s | 30, 24, 32 s | 23, 13, 12 ms |

The kernel's time varies tenfold, probably with what the host has mapped already. Not touching the heap also ended the stall, but [first touches under load](../speed/jvm.md#memory-that-is-touched-for-the-first-time) are worse.
With one thread, two runs of the change of shape had no error, and a write p99 of 99 and 60 ms while the servers started. The run on 32 cores was not repeated.

The price is a start of up to 10 s on such a machine. At 23,000 writes of 8,000 B a second, a shard's collections took 72 to 83 ms each, about 40 in a minute, and none fell back to a full pause.
