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
20 of them with a caller's id.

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
