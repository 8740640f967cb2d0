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

## What stands in the way

- **The queries' p99 is unexplained.** It was 175 to 233 ms in all three runs, with the longest at 256 to 308 ms, while the longest write beside them took 96 to 176 ms. So it is a stall or two of queries alone, and shorter slices, which were the first guess, did not touch it.
  A leader has one batch of queries under way, so one slow fetch holds up all others, even those whose blocks are cached. That fits the time after a merge, when no block is cached. A member's lane that narrows after a short stall would fit too. A run that prints each slow query's time and phase would tell them apart.
- With the stalls gone, 5 ms would still be close: a query waits for the slowest of four threads that also apply the writes, and plain writes have a p99 of 4.9 ms there.
- A follower sorts its overlay though nobody asks it. It could keep only the journal and sort that once for each merge, but a new leader could then not answer for some seconds.
- A write that comes as a patch makes each replica read the old value on its role's thread. That is a read of the disk once the rows outgrow the heap.
- A merge rewrites the whole base, so a build's work grows with the square of the entries. A second level of runs would mend that.
- Nothing was timed on PostgreSQL.
