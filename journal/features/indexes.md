# Indexes: the store makes the entries

**The problem.** A studio could not ask for the cheapest swords. In a model-run trial of 0.11.1, each lot got a second key `type/price/id` in the same transaction.
A page of 50 took 55 ms, since scans are held back. Sold lots gathered at the cheap end, so the cheapest 50 took 191 ms after 50,000 sales and 669 ms after 200,000. The order was not promised, and nothing could be read backwards.

## Who makes an entry

| Option | For | Against |
|---|---|---|
| The owner attaches entries, and the store rejects a commit made under other definitions, as with history | The JSON is parsed once | Every member must learn the definitions, by a rejection and a fence. The log carries the entries. Moves and backups need a new kind of record. A backfill must write through the owners or race with them. It changes the members' write path |
| **The store derives them as it applies a commit** (bundled store) | Right by construction for old builds, `import`, `restore-key`, `erase`, expiry and migrations. No message, log step, move or backup changes | Each of three replicas parses the value |
| PostgreSQL derives them in SQL, or in an expression index | The same, and `CREATE INDEX CONCURRENTLY` is a free backfill | A second encoder in SQL, which must agree with Java's on numbers, times and text in any database encoding. `jsonb` refuses NUL. An index on `value` ends heap-only updates for all tables |
| PostgreSQL notes the changed keys, and a query catches up first | One encoder | Queries write, and wait for whatever was written since the last |
| **The store's Java client derives them, under a checked stamp** (PostgreSQL) | One encoder. Members still know nothing | A patch lacks its value, so it costs one more read |

Only the two in bold were built. The others were weighed by reading.

**A definition is a setting of history that is off,** named `leasehold.index/FIELDS/TABLE`. It exists while its era is odd. Settings already travel with moves and backups, are copied to the coordinator, and come back after `trust-disk`.
So that needed no code. Since the fields are the name, two builds cannot disagree on what an index means.

**On PostgreSQL a new index must not miss a commit that is under way.** Each batch holds a shared advisory lock from before it reads the stamp. The builder waits until that lock's present holders have ended, as `pg_locks` shows, and blocks nobody.
It then files a page only for rows whose last commit is still the one that it read. Versions would not do, since a restore raises them with no commit.

## Where a shard keeps them

| Option | Why not, or why |
|---|---|
| A RocksDB record for each entry | To delete the old entry a replica must read it, on the path that applies the log, and followers read nothing today. Five records for two indexes, at about 2.5 µs each on three replicas, is more than a whole write costs. Tombstones gather at the cheap end. Not built |
| All in memory, rebuilt at each start | Built first, and dropped before it was measured. At about 60 B an entry, a 3 GiB heap holds 17 million. A shard may have 30 million rows, and a restart would read them all |
| **A sorted base of blocks on disk, under an overlay in memory** | A key in the overlay hides its base entry wherever that is, so a write reads nothing. There is no map from keys to entries on disk |

The overlay is a counted tree of packed leaves, with a hash table from a name to its leaf (`SortedEntries`). It also goes into a journal of blocks, so a snapshot holds everything and a restart reads back only that.
A merge rewrites the whole base in slices of half a millisecond. A query that finds a whole block hidden marks it, so only the first one pays for sold lots.

## Values, and the 50 ms

A page of keys is not held back. For values, the member reads each key as `get` does, and places it by the value that it got. So P2 needed no new argument, and neither store has code for it.
The same read removes a key whose time is up, which P10 requires before it is left out.

The first version of the simulation's check failed 4 of 88 seeds. It counted a commit from when it landed, but an owner rightly shows the value before for up to 50 ms more, until it has acknowledged. The check was wrong, and now allows that for values only.
One seed with expiry later failed for the same reason, in a page of keys, since a key whose time is up is read too. The allowance now also covers values that have a time to live, and it ends as soon as any caller of that commit has its answer. So it excuses no more than P14 does.
To check that, a shard was made to index values with a time to live 30 ms late. Of the first three seeds, the check failed two. With the earlier allowance, which also excused acknowledged commits, it failed one.

## Planted mistakes

| Mistake | Caught by |
|---|---|
| A query waits for no prepared write | The simulation's seed 2; and the lab, with 30,832 wrong findings in 50,156 searches. Without it, the lab found none in 51,280 under mixed faults |
| Rows that a move brings are not indexed | Seed 2 |
| Keys that a move has left behind are shown | Seed 8 |
| The overlay that is being merged hides nothing | `LayeredIndexTest`. 100 seeds did not, since their merges end at once |
| A build overwrites a newer entry | The store's contract. 100 seeds did not, for the same reason |

## A new shard

A new shard used to learn the definitions when it adopted its first keys, and queries failed while it read those rows again. Now the source logs `Define` at the target before any row, so the target makes entries as rows arrive.
It sends that again when the definitions change, and does not seal while the target answers `Unready`. Letting queries wait out the build was rejected, since a large shard builds for longer than any timeout.

## First figures

These are single runs of `lab indexes search --shards 4 --seconds 10` on a quiet 32-core machine, with 12 shard processes and five members in one JVM. Values have about 200 B. Each write changes both indexes.

| | 10 million keys | 1 million | Target |
|---|---|---|---|
| CPU for a write at 100,000 a second, without and then with two indexes | 147 and 140 µs | 171 and 137 µs | Under 25% more |
| Of that, the shards | 73 and 78 µs | 95 and 76 µs | |
| Those writes' p99 | 30 and **565 ms** | 112 and 44 ms | |
| Building both while it serves | 28 s | 4.9 s | |
| 10,000 pages of 50 keys a second, beside 50,000 writes | p50 7.4, **p99 52 ms** | p50 1.1, **p99 45 ms** | p99 of 5 ms |
| Queries flat out, and the writes' p99 beside them | 6,900 a second, 346 ms | 24,300, 7.7 ms | |

**The comparison of CPU is spoilt.** The run without indexes comes first, and still pays for compiling and for grants: the coordinator's share falls from 19 to 10 µs. It shows only that the cost is not large.
Alone, on a busy machine with 2.5 million keys, a replica takes 0.8 µs to parse, 3.9 µs for two overlays and 1.1 µs for merges. On three replicas that is 17 µs, or about 13% of such a write. A write in a fuller batch is cheaper, and the share is then higher.
Touching a leaf's cache lines before its search gained nothing (4.4 µs against 4.2).

At 10 million keys one thread fetched a batch's 96 blocks in a row. Each took 33 µs from a period's file (ZSTD, 16 KB), which explains the limit of 7,000 a second.
Since then a batch is fetched in twelve parts side by side, from files with LZ4 and 4 KB blocks (20 µs alone).

## The second attempt

**The 565 ms were most likely the lab's own collector.** Its five members share a JVM, which ran the parallel collector. In a repeat with its log on, that stopped them for 60 to 125 ms every ten seconds, and once for 1,010 ms.
The earlier guess, that `Backlog` held commits back, found no support. `lab indexes search` now starts under a concurrent collector.

These are single runs at 10 million keys on four shards and 32 cores. The first two have windows of 10 s, which can miss a merge. The last has 28 s, had the flight recorder on in the servers, and includes other changes that made plain writes cheaper.

| | Before, parallel collector | Before, Shenandoah | After, ZGC | Target |
|---|---|---|---|---|
| The p99 of 100,000 writes a second, with two indexes and without | 77 and 41 ms | 15 and 4.7 ms | 11 and 4.9 ms | |
| CPU for a write, with them and after their drop | | 152 and 122 µs: **25% more** | 148 and 115 µs: **29% more** | Under 25% |
| Of that, the shards | | 90 and 60 µs | 83 and 54 µs | |
| Of that, the coordinator | | 10.6 and 9.7 µs | 12.5 and 8.0 µs | |
| 10,000 pages a second: p50 | 8.6 ms | 7.0 ms | 2.8 ms | |
| Their p99 | 175 ms | 233 ms | **216 ms** | 5 ms |
| Pages a second flat out, from one member | 12,200 | 14,300 | 24,100 | |
| Building both, and the writes' p99 meanwhile | 29 s, 69 ms | 27 s, 64 ms | 35 s, 77 ms | |

**The shards' 29 µs did not fall, so the target for CPU is missed.** The comparison may now lean against the indexes: they cost the coordinator nothing, yet its share is higher in their phase, which comes first.
Keys that were still getting their owners would explain that. But writing every key twice beforehand left the difference as it was (33 and 24 µs, with one shard on a busy machine), and was not kept. The phases should alternate.
The index's own code takes about 5 µs on each of three replicas when it runs alone, which would be 13%.

A profile of a leader showed waits for memory. Of a write's work, 60% was the two overlays, 20% reading the old value that a patch needs, and 17% parsing. Of a query's, 40% was asking the overlay whether each entry is hidden.

| Change | Alone, in one thread with 2.5 million keys, on a busy machine |
|---|---|
| Changes wait until 32 have gathered, or a query comes. `Scout` then takes each step of their searches for all of them, so the waits overlap. Hidden entries are looked up in the same way | Two overlays: 4.2 to 3.3 µs a write. A page: 23 to 19 µs |
| A merge passes 500 entries in a turn and not 4,000, and more only as writes need it | A slice: 660 to 115 µs. The merge's sum stayed at 1.05 µs a write |
| A page whose blocks are in RocksDB's cache is answered at once, with no other thread. The overlay is read only as far as the base's page reaches | Not timed alone |
| The member merges the shards' pages without a sort, decodes them without reflection, and makes the names off its engine's thread | Not timed alone. These were two thirds of the engine's work for a query |
| A build takes up 600 entries in a turn and not 1,500 | No gain in the writes' p99, and the build was slower. Taken back |

## Where the slow queries waited

A [traced build](../attempts/trace-index-queries.patch) timed each stage of each query, sampled the stack of any turn over 6 ms, and logged merges and the freezing of write buffers. It ran once, at 10 million keys on four shards and 32 cores, with 10,000 queries and 50,000 writes a second.
In every other window of 14 s, a switch let a leader have 64 batches of queries under way and not one.

| Window | Batches under way | What else happened | p50 | p99 |
|---|---|---|---|---|
| Warm-up, 8 s | 1 | The first queries | 1.8 ms | 236 ms |
| 1 | 1 | Nothing | 1.7 ms | 30 ms |
| 2 | 64 | A merge began in its last second | 3.1 ms | 86 ms |
| 3 | 1 | Merges, and rows were read from RocksDB | **2,671 ms** | **3,703 ms** |
| 4 | 64 | Merges for half of it | 7.1 ms | 86 ms |

| Stage, up to the end of it | One batch: mean, and share over 20 ms | 64 batches |
|---|---|---|
| At the member, until it is sent | 0.2 ms, none | 0.1 ms, none |
| At a leader, until it is sure that it leads | 1.1 ms, 0.3% | 0.9 ms, 0.2% |
| At a leader, until its batch begins | **22 ms, 25%** | 1.3 ms, 0.6% |
| At a leader, until it is answered | 23 ms, 25% | 1.8 ms, 0.6% |
| At the member, until all four have answered | 87 ms, 44% | 9.1 ms, 8.6% |

**The member's lane was a wrong guess, and so was the collector.** No query waited over 15 ms for the lane, and no pause was over 5 ms. In window 3 the lab's own limit of 1,500 open calls added the rest of the wait. There were two causes.

**One fetch held up its batch, and with it all queries.** Only 1% of the queries missed the cache. But a batch of 48 then often has such a query, and a fetch comes back only after the leader's next turn, 3.5 ms later in the mean. That caps a leader at about the rate that was offered.
Now the next batch begins at once, unless over 96 queries wait for their blocks. A turn still begins only one batch, so writes wait no longer than before. That exact form has a test, but has not been timed.

**The rows in memory were all dropped in the same moment.** Each of their 15 parts started again when it was full, and a hash fills all parts alike. A write that comes as a patch needs its row for the index, so the role's thread then read RocksDB for every other write.
The trace shows this only indirectly. Each leader fell behind just after it froze a buffer, which is when the rows grow. Its thread was 98% busy, `RocksDB.get` under `storedValue` was the second most common stack in long turns, and the live heaps ended at 460 to 740 MB, where the rows alone may take 900.
Now the parts share one limit, and only the largest starts again. This was measured alone, with one storage of 2.5 million rows in a heap of 3 GiB, on a busy machine. Each step is 400,000 patches, each with a read of its row.

| Step | 1 to 9 | 10 | 11 | 12 | 14 | 16 |
|---|---|---|---|---|---|---|
| Before: reads that went to RocksDB, and CPU for a patch | 0%, 1.4 to 2.2 µs | 0%, 1.2 | **54%, 10.1** | 44%, 7.9 | 37%, 7.2 | 32%, 5.4 |
| After | 0%, 1.2 to 2.5 µs | 2%, 2.0 | **1%, 1.9** | 3%, 2.2 | 3%, 2.3 | 5%, 2.2 |

The price is that a shard with more rows than fit now keeps that memory nearly full, where it used to swing between empty and full. The peak is the same. What that costs the collector was not measured.
A first version also restarted any part at twice its share. Several parts then reached that together, and half of the rows went at once.

A page takes 39 to 43 µs of a leader's thread, against 13 to 16 µs in a program that does nothing else and keeps the blocks on its heap. In a profile on a busy machine, 34% of it was asking the overlay which entries are hidden, and 17% finding the first block. Two changes were tried in that program, twice each, and neither was kept.

| Change | A page, against 13.5 and 16.1 µs |
|---|---|
| The blocks' borders are searched by their digests, as the overlay's are | 12.9 and 16.4 µs |
| A shard is asked for 25 entries and not 28 | 11.8 and 13.5 µs. But the program's writes, which did not change, were a tenth faster in those runs too |

## The CPU of a write, again

The traced run timed plain writes both before the indexes were built and after their drop, as the lab now always does. A write took 131, then 150 with two indexes, and then 126 µs, which is **17% more** than the mean of both sides. By the earlier method it is 19%.
The coordinator's share fell from 13.1 to 9.7 and 8.4 µs, so it does follow the age of the run, and the earlier method did lean against the indexes. The shards' share was 64, 88 and 65 µs.
No change to the code explains the fall from 29%. That run had the flight recorder on and a window of 28 s, and a window of 14 s can miss a merge.

## The targets

Each figure is a single run on a 32-core machine, from before the two changes above. [Rank](ranking.md) has the board's details.

| Target | Measured | Profile | Attempts | Ways that are left |
|---|---|---|---|---|
| A write with two indexes takes under 25% more CPU | 25%, 29% and 17%. **Not shown either way** | Overlays 60%, the row of a patch 20%, parsing 17% | Searches that overlap (4.2 to 3.3 µs); rows that stay in memory (10.1 to 1.9 µs, once they overflow) | `Lookahead` could load a patch's row early. A follower could keep only the journal, but could then not answer for some seconds as a new leader |
| A page has a p99 of 5 ms at 10,000 a second | **Missed.** p50 1.7 to 7.1 ms and p99 30 to 86 ms, and seconds in the collapse. Its two causes are mended, but were not timed together | Pages take 40% of the one thread that also applies writes and merges. A query waits for the slowest of four such threads. Plain writes have a p99 of 5 to 12 ms there | Fetches side by side; cached pages at once; short slices; overlapping searches; batches that pass a fetch; rows that stay in memory | Read pages on other threads, which needs an overlay that they can share, or on followers. Both are redesigns |
| A board of 10 million takes 100,000 durable updates a second | Met: 183,000 | | | |
| Rank in 0.1 ms | Met at the median, 0.07 to 0.09 ms. The p99 is 1 to 3 ms | A cache miss for each of about 1,100 counts | | Counts in the parents' arrays |
| A lag under 100 ms | Met: p99 70 ms. The longest was 106 ms, and 186 while keys were getting their owners | | | |
| A board of a million is ready in 3 s and 80 MB | Met: 2.7 s and 56 MB | | | |
| Twice Valkey's rate | At 10 million players each, filling: 270,000 against 86,000, but with our feed of changes off. Updates: 183,000 at 10 million against 86,000 at 2 million. **Updates at equal sizes were not measured** | | A further run of Valkey at 10 million failed after its load, on a mistake in the tracing | `lab indexes valkey` and `lab indexes board --shards 4` take about three minutes each |

| What was asked for | What checks it |
|---|---|
| Fields, ranges, directions, cursors, and the order of numbers, text and times | `IndexTest`, `SortKeysTest` |
| Entries commit with the value, whoever writes | `IndexContract`, on both stores. `IndexCommandsTest` has `import`, `restore-key` and `erase`, on the bundled store only |
| P14 and P15, with planted mistakes | `sim --indexes`, `sim --mirrors` and `lab run --indexes` |
| An index is added to a full table, refuses queries until it is ready, and is dropped | `IndexContract`, `IndexTest`, `IndexEntriesTest` |
| A query's cost does not follow what was deleted | `LayeredIndexTest`. The first query steps over such entries once. On PostgreSQL a long report keeps them in the way |
| Queries starve neither writes nor other tables | `IndexQueriesTest`. On PostgreSQL indexes take turns in their lane, which no test floods |
| Top, rank, neighbours, ties, lag, waiting for a write, and mirrors | `MirrorTest` |
| One interface for attachments | `Kind` and `Keeper`. On the bundled store, only `Kinds`, `HistoryTables` and `DatabaseOptions` name their types, besides their own files |
| Backup, reshaping, `trust-disk`, a rolling deploy and a migration | `IndexCommandsTest`, `RestoreTest`, `TrustDiskTest`, `IndexedDeployTest` |
| The commands, and the example | `IndexCommandsTest`, `GameServiceTest` |

## What else stands in the way

- A patch whose row is not in memory is still read on the role's thread. That is a read of the disk once the rows outgrow RocksDB's cache too.
- A merge rewrites the whole base, so a build's work grows with the square of the entries. A second level of runs would mend that.
- Nothing was timed on PostgreSQL.
