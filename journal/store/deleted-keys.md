# Scans and deleted keys

## The problem

A deleted key keeps its epoch and its ledger for the receipts' retention, a day by default, in the place where its value was. So a queue through which a million keys pass each day
had a million rows for each scan to step over. On the bundled store a hundred such scans a second filled the shard's one line of scans, and every other table's timed out. On PostgreSQL
each deleted row counted against the page's limit, and listing 10 keys among 60,000 deleted ones took 600 pages and 36 s.

## The bundled store

| Option | Verdict |
|---|---|
| An index of the keys that have values | Not built. Its own deletions are tombstones, which universal compaction keeps until a full merge, so a scan would still step over them, if ten times as fast. It also costs a record for each key, and a conversion |
| Move a deleted key's records to another range | Not built. It leaves the same tombstones, and each look-up of a head would try two places |
| Gaps in the log, as replicated state | Not built. A new leader would know them, but each needs proof that nothing was written between the scan and the step |
| **Gaps in the memory of the thread that writes the database** | Chosen. No format changes, the role's thread pays nothing, and there is no race, since scans run on that thread too |

A scan notes each stretch in which it passed 16 keys without a value, or which took it 2 ms, as the tombstones of purged keys do. Gaps that only scans mend would decay: each key that
passes through splits one. So a deletion next to a gap joins it, and the gaps of a table are then in effect the list of its live keys. `ScanTest` takes 39 steps for 11 keys among 107,000 deleted ones, after 14,000 more have come and gone.

The gaps take at most 16 MiB, which is about 100,000 of them. Beyond that the half that saves least is dropped, so a load into a gap does not push out another table's.

**What is left:** the first scan after a restart, or on a replica that has not led, steps over each deleted key once, 30,000 to a page. And a table with far more than 100,000 live keys, each followed by a long
run of deleted ones, keeps only its best gaps.

## PostgreSQL

A partial index holds the rows whose `empty_since_millis` is null. A predicate on `value` would have been plainer, but would have made every commit write to the indexes. That column was in
an index already, and changes only when a key gains or loses its value. A migrated database builds the index in the background, and scans as before until then.

## Taking turns

Both stores now keep a line for each table, and serve the lines in turn (`FairQueue`). A batch of 16 pages on a shard shares one allowance of steps, so a table's scan waits for at most two
batches, however long another's line is.

## Measured

Listing 10 keys among 60,000 deleted ones, in pages of 100 and for the first time, took 3 pages and 0.7 s on the bundled store, and one page and 78 ms on PostgreSQL. That is one run, on a quiet machine.
