# Receipts: where a write's outcome is kept

## The problem

A write must take effect once (P6), though its reply can be lost, its owner can die after the commit, and a copy of it
can arrive late at a later owner. So each write leaves a receipt that commits with its value. At 150,000 writes a
second, a receipt table with an insert and a delete for each write would triple the store's work, and a look-up before
each write would add a round trip. The question was how to make the common write pay for neither.

## Options

| Option | Cost of a steady write | Why not |
|---|---|---|
| A receipt table, always | an insert, a later delete, and a look-up on each retry | Three store operations for one write |
| Receipts in the row, dropped below the caller's lowest unanswered number | about 20 B | One call stuck on a dead owner holds that number still for 3 s. A key at 200,000 writes a second would carry 600,000 receipts in every commit |
| The same, with that number kept for each caller and key | about 20 B for each process that ever wrote the key | A 256 B guild bank with 50 sharers would carry 1 KB |
| **Receipts in the row, dropped by an explicit `Settled`; the rest archived** | about 20 B, and a 30 B message that rides with other traffic | Chosen |

The first three were rejected by that arithmetic, not built.

A receipt starts in the key's *ledger*, a few bytes stored beside the value, so a claim loads it for free and the store
never parses it. The caller sends `Settled` only if it sent the write exactly once and delivered the answer. Then no
other copy exists, except a repeat of that one message, which the receiver's sequence numbers drop. Any other receipt
stays, and moves to the store's archive when the row gets crowded or after ten minutes. A caller's own id goes to the
archive at once.

The ledger holds one mark: the latest issue time of anything archived. A request issued after it cannot be in the
archive, so a fresh order needs no look-up. The mark is a request's own time, so no clock decides whether it runs twice.
On a hot key the mark is always "now", which would make every caller's id a look-up; a busy key therefore remembers what
it has just archived (`ArchiveCache`). With that, `hotkey` ran at 150,000 writes a second on one 8-core machine, one in
20 of them with a caller's id. Since 0.4.1 that shortcut serves only the library's ids; see [below](#a-name-runs-once).

## One remedy for every doubt

The store recognises a resent commit, which at first seemed needed for safety. With receipts in the row, that became an optimisation: whatever goes
wrong with a commit, the member claims its keys under fresh epochs and lets callers retry against the reloaded ledgers.
The store's contract shrank to "true if it landed; false says nothing". The simulation agrees: with recognition taken
out, 8,000 seeds found no violation.

## Wrong guesses

- **That the library's own receipts could be forgotten after ten minutes,** behind a second mark. One member with a fast
  wall clock put that mark in the future, and the key then answered "unknown" to every write until that time came. The
  simulation found it (c9b5cd0). Now only the store's horizon forgets.
- **That a receipt found in the archive can be answered at once,** since it is durable. Its commit can be so new that the
  owner still shows the old value, so a caller heard "applied" and then read the value from before. That was a stale
  read, also found by the simulation (2d1bc50). Such an answer now waits for a commit of its own.
- **That "highest call number seen" would do to drop repeats.** The transport lets small messages pass a large one, so a
  4 MiB write on a busy link would have been dropped on every try. `Seen` keeps the gaps too.

## A name runs once

Until 0.4.0 an id was its name and its exact millisecond. The guide said to store the time with the order, and a `timestamptz`
column rounds it: 16 of 40,000 orders were charged twice. A retry that passed "now" ran again too. Both stores sort receipts by
time, so neither could find one by name.

| Option | Why not |
|---|---|
| Cut every time to whole seconds | Rounding up crosses the second, and "now" is not caught |
| Probe each time that rounds to the given one | Up to 2,000 look-ups for a whole second, and "now" is not caught |
| Keep a filter of names in the row | 7,500 ids a second on a hot key are 650 million a day |
| Write a second receipt under a fixed time | No change to the stores, but receipts of earlier releases have none |
| **Index the receipts by name in each store** | Chosen |

The first four were rejected by that reasoning, not built.

A look-up returns the id's own receipt, or else the newest under its name. The owner compares the times. They match if they are a
millisecond apart, or if one is a multiple of 10, 100 or 1,000 ms and the other is less than that away. "Within a second" would have
been simpler, but would let a quick retry with "now" pass in tests and fail in production. The horizon rules an id out 999 ms early, since
the first try's time may have been that much lower.

On a shard, each replica derives the index, so the log, moves and backups keep their formats. Its records are grouped in periods, which
expire as ranges. On PostgreSQL it is an index on an expression. Both are built in the background after an upgrade, and until then
only an exact time is sure to be recognised. Refusing callers' ids meanwhile would have closed that gap, at the price of an outage of
purchases for as long as the longest report runs. A shard indexed 100,000 receipts of 0.4.0 in 0.5 s, and [now closes it](../bugs/retry-before-name-index.md).

An earlier member compares no times, so it would take another request's receipt for its own. The store shows it one only if the times
match. That is why there is a wire level 0.4.1.

### The cost

A caller's id now needs a look-up whenever its key has archived anything within the retention, unless the owner still has all those
names in its cache or filter. The library's ids are as before. All figures are from a machine with 32 cores and a load of 30 to 110, so
only those taken side by side can be compared.

| Median of a blocking write, three runs | 0.4.0: with an id, less without | 0.4.1: the same |
|---|---|---|
| One thread on quiet keys; 0.8 to 2.1 ms | 22, -73, 35 µs | 177, 167, 158 µs |
| 64 threads on one key, one id in 20; 2.8 to 10 ms | 29, -39, 4 µs | 243, 222, 235 µs |

One thread that keeps 1,000 writes to one key in flight, one in 20 with an id, made 66,000 to 279,000 a second before and 51,000 to
171,000 after. That was noisy, but suggests a loss of a fifth or more: its later writes wait for each look-up. `twobanks` at 8,000 a second,
side by side, had a median of 4.5 ms before and 4.8 ms after.

A transaction now looks on all of its keys at once. 100 transactions on 64 of 100 keys, 2 ms from PostgreSQL, took 1.2 s under old ids and
0.6 s with none, in one run. With one look-up after another they had jammed.

With the search by name taken out of the shard, 21 of 32 seeds of the simulation failed.

### A wrong guess: that a look-up should never hold its key

A job leaves its key's queue for a look-up. For a lambda's result that is the wrong thing: any write that passes voids it, and all
that its caller computed after it. Each reservation then got only one id further. `hotkey` at 10,000 a second fell to 7,600 with
35,000 errors, beside 0.4.0 with none. Such a result now waits in the queue, and the look-ups of its whole chain overlap. The next run had no error
and a median of 3.7 ms, while 0.4.0 beside it collapsed. These are single runs.

## A codec's failure leaves no receipt

A failure is recorded so that a late copy cannot succeed after the caller heard "no". But a value that an old build cannot keep, or
that is later repaired, then failed its order for a day. Now a `CodecException` under a caller's own id commits with no receipt. The commit
still proves that no earlier try has landed. If the call has a copy in doubt, it ends as unknown, and no later write of its thread may
count on following it. The library's ids keep their receipts, since a new call gets a new id anyway.

`NotAppliedException` would have been as true as `UpdateFailedException`, but callers retry it in a loop, and a damaged value does not heal.
