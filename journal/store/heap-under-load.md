# A bulk load and the server's heap

## The problem

On 0.11.1, one of four loads of 10 million rows of 512 B killed both followers of a shard with `OutOfMemoryError`, at the same moment and with the archive's options. In
another, an array of 64 MiB could not be allocated while 1.8 of 3 GiB were in use.

**We did not get the error again.** One more such load on four cores, and two of a single storage with its disk slowed, had at most 2.1 GiB live and no failed allocation. So the cause
below is shown in a model, and fits what was seen, but no dying server was caught with it.

## What we suspected

| Suspect | Finding |
|---|---|
| Entries that a follower has stored but not applied. Only followers died, so this was our first guess | Wrong. With a role that was paced, slow, or fast in bursts, JRaft held at most 10 MiB under a leader that wrote as fast as it could |
| The budget adds up to more than the heap | No. Five tables and the rows are three quarters of it, and their overshoot adds about 5% |
| The directory's tables | They are small segments, under a budget of their own |
| **The heap has room, but not in one piece** | Shown in a model, below |

Shenandoah divides 3 GiB into regions of 1 MiB. A larger array needs neighbouring free regions, and is moved only by a full collection, which stops the process. A `RecordTable` was made of
slabs of 4 MiB and an index of up to 64 MiB, each living for a different time. Both followers apply the same entries, so both ask for the same 64 MiB at the same entry.

The model keeps so much alive in arrays of random lifetimes, beside ordinary garbage, under the archive's options on JDK 17 (`journal/programs/Fragmentation.java`).

| Arrays | Live | Failed allocations | Full collections |
|---|---|---|---|
| 4 MiB, and three of 64 MiB | 2.4 GiB | From the fourth second on, also of 4 MiB. The longest free stretch fell to 24 MiB, with 490 MiB free | 23 in 40 s, of 0.6 s each, and it did not finish |
| 1 MiB, beside short-lived ones of 1.2 and 24 MiB | 2.4 GiB | None | None |

## Options

| Option | Verdict |
|---|---|
| **Slabs of one region, and an index in pages of 32 KiB** | Chosen. Any free region will do. The end of the heap, which allocation reaches last, then stays free for large messages |
| A pool of slabs that are used again | Not built. Readers on other threads use a buffer after it has been drained, so each would need a count |
| Tables outside the heap | Not built. It needs the same counts, and changes what `-Xmx` means |
| One record to a slab, for values that outgrow a region | Built and taken back. A value of 1 MiB then takes two regions, and the buffers held half as many. Such records still share slabs of 4 MiB |

A load of nothing but values of about 1 MiB therefore still makes arrays of several regions. It keeps no rows in memory, so the heap is then less than half full.

## Floods on the least heap

The bounds do not prove that no load can exhaust the heap. Tables and rows may take 80% of it with their overshoot, half-read requests 6%, and unsent answers 25%. Those add up to more than all, if all were reached at once.
So `FloodsExhaustServersHeap` tries to reach them, with the archive's options and 2 GiB, which is the least for a shard. It loads 1.6 GB of rows. Sixteen members then write values of 4 MiB, also while a replica is paused, and sixteen others read 150 of those at once.

In two runs on five busy cores no server ended. The replicas had at most 812 to 1,096 MiB after a collection, and up to four allocations each that waited for the collector.
**0.11.1 passes it too,** so it guards the bounds and does not reproduce the error.
Hundreds of members that read large values at one moment have not been tried.

## What bounds each thing

This is from reading a shard's code, and the limits of the coordinator and the gateway. A request that finds a queue full is answered "busy", and an answer that finds no room is dropped. Their sender tries again.

| A load makes a shard hold | Bound | Where |
|---|---|---|
| Write buffers, heads, filters of receipts, recent index entries and resident rows | Three quarters of the heap together, and about 5% of overshoot | `ShardRole`, `Backlog` |
| Requests that are half read | A sixteenth of the heap, and 16 KiB for each link | `Intake` |
| Unsent answers | 32 MiB for one peer, and a quarter of the heap for all | `LinkTable` |
| Requests that wait for a leader | 20,000 and 64 MiB | `Reception` |
| Commits that wait for their keys' heads, and reads that wait for rows | 20,000 and 32 MiB | `RowReads` |
| Commits that wait for a check of their names | 20,000 names and 64 MiB | `NameChecks`, `ReceiptProbes` |
| Steps in the log that are not applied | 50,000 and 64 MiB at the leader, and 32 MiB behind the log | `Proposals`, `Applier` |
| Transactions that this shard is the home of | 16,384 and 128 MiB | `Attempts` |
| Requests that have met a lock | 8,192 and 128 MiB | `LockWaits` |
| Claims, and reads that wait for their turn | 50,000 and 20,000, of one key each | `Claims`, `Queries` |
| Scans, and reads of history, feeds, timers and indexes | 2,048 waiting of each kind. At most 48 pages of a kind are read at once | `RangeReads` |
| Gaps among deleted keys | 16 MiB | `KeyGaps` |
| In a move: held requests, and the keys written meanwhile | 64 MiB, and 128 MiB | `Handovers`, `Trail` |
| **Prepared parts of other shards' transactions** | **None of its own.** Each home sends at most its 128 MiB | `Summary` |

A coordinator gives half of its heap to owned keys and three sixteenths to waiting requests (`DirectoryMemory`), and a gateway an eighth to waiting requests (`GatewayRole`).

**One queue had no bound in bytes.** A commit with a caller's request id waits for a new leader's first entry, and then for a look at the receipts. Only the names were counted, so 20,000 commits of 4 MiB could have waited for a slow disk, each resend among them.
`NameChecksTest` fails without the new bound. No server was seen to die of it.

**The sum is still not bounded by the heap.** The leader's own queues come to about 530 MiB, beside the 80%, 6% and 25% above, and the least heap has about 400 MiB beyond the 80%. To reach that, many members must write megabytes at once to a stalled leader whose memory is full of rows, while others read megabytes slowly.
A proof needs one budget that all of these draw on, with the resident rows giving way, and a refusal of prepared parts. That changes every queue of the leader, and has not been built. A server that does run out ends, and loses nothing that it had confirmed.
