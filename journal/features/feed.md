# The feed: the members' half

## The problem

In a trial of 0.7.2 as a studio would use it, billing and analytics could not learn of writes. A watch saw 599 of 2,000 changes. PostgreSQL's logical decoding showed 201 for 2,000 deposits, in opaque bytes.
An outbox inside each player delivered all 14,746 events, with 5,850 repeats, 1 s late at the median and 7 s at worst. But every instance had to read every player every 3 s.

The aims: none missing, each key's in order, stable ids, a fenced cursor, shared work, a game that never waits, and 100,000 changes a second within 1 s.
Options without figures were reasoned about, and not built. [The shard's half](feeds-and-timers-in-the-shard.md) has a page of its own.

## What is stored

The plan was that history and the feed read the same records, and both stores had prepared an index for it. That was a wrong guess.

| Option | Why not |
|---|---|
| An index over history's records | They hold deltas backwards from the row. A value would take a read of that key's history, 0.5 ms at best, and more the further a consumer is behind. Events would need history on their table |
| The value in each record | Five times history's bytes, for history's 30 days |
| Raft's log, read at followers | It is cut within minutes, does not move with keys, and PostgreSQL has none |
| **A named log of opaque bodies, with a time of its own** | Chosen. A table's changes and a topic's events are the same thing to a store, and use history's settings, eras and ageing |

A body has one commit's writes of one key: the first value whole, and deltas forwards. So a hot key pays for its value once in a commit, and a reader rebuilds values one at a time.

Changes have no arguments. With them, `erase` would have to find and rewrite other keys' bodies, which would then not be opaque.
The value before a write nearly went too. The largest transaction has 16 MiB each in its rows, its history and its changes, and a fourth copy would pass a message's 64 MiB. It is left out only there.

Events have no switch. With one, an event emitted before `keepFor` would be dropped silently, or its commit rejected for ever.

## Sharing the work

| Option | Why not |
|---|---|
| Whoever owns a part's key handles the part | Keys move when others call, and are evicted when memory is short |
| Heartbeats with a timeout | A second guess at who is alive, beside the lease. A slow handler would lose its parts, and its successor would be as slow |
| The coordinator assigns parts | New log steps and messages, and the cursors must be in the store anyway |
| **One key holds all holders and cursors** | Chosen. One compare-and-set both checks the holder and moves the cursor, and the key's epoch fences it |

A part passes in two ways, unless its holder [makes no progress](../overload/reach.md). Its holder hands it to one who has asked, after its last batch, so a deployment repeats nothing. Or the coordinator no longer lists the holder's member.
The price is that nothing is handled while the coordinator is down. A restored cluster gives members' ids out again, so the key names its cluster.

The handler has one thread, so plain code is safe. More subscriptions give more threads, by the same sharing. Pages of several parts make one batch, or a handler of 50 ms would take 0.8 s to come round.
After a failure each part goes alone, so that a bad item holds up a sixteenth of the keys.

A page is held back for 50 ms, as a scan's is. Otherwise a handler could read a key and find it older than the change in its hands. That and polls 120 ms apart make the least delay about 0.1 s.

An item's id has its time besides its version. After `trust-disk` versions come again, and a receiver would drop a new purchase as a repeat.

## A handler that hangs

Up to 0.10.0 it kept its parts. One that hangs and one that is loading a warehouse look the same until the second returns.

| Option | Why not |
|---|---|
| Hand all parts on after some time | A slow batch is then handled twice at once, with no fault. If every handler is that slow, no cursor moves. If an item causes the hang, it stops each subscription in turn, and so all 16 parts |
| Interrupt it, or start another thread | The same guess. A read of a socket ignores interrupts, and a second thread breaks "one call at a time" |
| Hand on only the parts that are not in its batch | Safe, but under steady traffic a batch has pages of nearly all. Slow handlers would pass parts to and fro, and each time lose what they had read ahead |

0.11.0 takes the first option after all, since a repeat is within the promise, and items that age out behind a hung handler are lost. Two of its three faults have answers:

- A worker waits 30 s, or four times its longest batch that was handled. So if every handler is slow, each learns that from its first batch, and cursors move.
- A part that leaves in the middle of a batch is marked as suspect until it has caught up. Its pages go to the handler alone, and a second handler that hangs on it keeps it. So one item stops two subscriptions and one part. With only two subscriptions that was the whole feed, so the first [is now interrupted](../bugs/hanging-item-stopped-feed.md).

The third remains: a first batch of over 30 s is handled twice at once.

## A reader's first place

A store reports a gap only after a cursor of its own. For a reader with none, the guess was that nothing can be missed until the feed's time has passed since its start.
But items are already old when it starts: a new consumer whose handler threw, and a slow `forEach`, lost them untold.

| Option | Why not |
|---|---|
| Compare the first item's date with the time | Rests on clocks, and on a setting that can change |
| Read one entry of each part first | Serves a scan, but a consumer cannot save a cursor past what it has not handled |
| A query for the oldest place | PostgreSQL purges all the time, so something would often leave between that and the first page |
| **Each page has the cursor of its start** | Chosen. A consumer saves it before its first batch, which so comes up to 0.2 s later |

A scan holds every range's first page, of about 1 MiB at most, before its action runs. Then the range that is furthest behind goes first, or the purge would overtake the last part's turn.

A quiet shard's serials stood still, so after a merge its cursors lay before all that the other had dropped, and raised a false gap. Ageing now raises them with the time.
A shard that has never had an event or a setting does not age, so [its cursors are marked](../bugs/false-gap-from-quiet-shard.md).

After a loss of disks, a move forgot where newer members had first filed, so a cursor that a wrong clock had put ahead skipped new entries untold.
Now those places are kept for each range of keys that came in one move, at 16 KiB each at most, and move with it.
On real processes, with the coordinator 30 minutes ahead, a consumer had skipped 674 of 1,785 changes untold after `remove-shard`, and 602 of 3,977 after `add-shard`. It now skips none.

The first try kept them by shard, and had a cursor name its shard. It still skipped what was filed between two moves, which is how `add-shard` fills a new shard: those places went under the
new shard's number, and the cursor named the old one. The newest member's id as a serial's highest bits would need no such list, but a restored cluster gives ids out again.

## Checks

Two seeds that ended with "no history" suggested a stuck setting. In the one traced, the simulation's own keeper drew a stopped member for one name, try after try. It now asks the one that is up.

`sim --feed` has subscriptions come and go, with handlers that are slow or throw. It compares the changes with each key's history, which it has checked against the callers, and the events with counters that commit with them.
Of five mistakes that were put in on purpose, it missed one:

| Mistake | Seeds |
|---|---|
| The cursor that is saved is the one read, not the one handled | 5 |
| A batch that failed is not read again | 5 |
| Events stay for the key's next commit | 4 |
| A range that is split loses its upper half | 5 |
| Changes are attached to a commit whose first writes ran before the setting was known | Not in 80. History's twin of it took 83 |

`lab run trades --faults mixed --feed --history`, at 1,500 calls a second with a consumer killed every 17 s, had all 130,804 changes agree with their callers. 919 came again. They came 203 ms after their writes at the median, and 4.4 s at most.

Running the command with its output on `/dev/full` showed a loss that no test had: `changes --consumer` asked its writer for errors, but the stream beneath swallows them too, so the cursor passed lines that were never written.

On PostgreSQL, with an owner and the gateways killed and an outage of the database, all 31,483 changes agreed, and 226 came again.

## Speed

[The docs](../releases/figures-from-the-manual.md#feeds) have the runs of [FeedLoad.java](../programs/FeedLoad.java), in which every change was checked. **100,000 changes a second within 1 s is shown only on 200 keys,** whose writes share commits.
On 20,000 keys the four cores were full at 33,000 to 35,000 writes a second, and the consumer kept up with those. No larger machine was tried, nor PostgreSQL's rate. Nothing was profiled or tuned.

The first run on cold JVMs was worse each time: on 200 keys 13,593 calls failed and the changes' p99 was 563 ms; at 25,000 a second 24,207 failed, and it was 1,005 ms.

With a handler that never returns, at 25,000 a second, writes' p99 was 28, 151 and 400 ms, against 72, 162 and 46 with one that keeps up, and no call failed. The runs are too noisy to tell those apart.
Both are well above the 6 to 17 ms without a feed: on so few cores, storing whole values is what costs.
