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
One seed with expiry later failed for the same reason, in a page of keys, since a key whose time is up is read too. The allowance now also covers values that have a time to live.

## Planted mistakes

| Mistake | Caught by |
|---|---|
| A query waits for no prepared write | The simulation's seed 2; and the lab, with 30,832 wrong findings in 50,156 searches. Without it, the lab found none in 51,280 under mixed faults |
| Rows that a move brings are not indexed | Seed 2 |
| Keys that a move has left behind are shown | Seed 8 |
| The overlay that is being merged hides nothing | `LayeredIndexTest`. 100 seeds did not, since their merges end at once |
| A build overwrites a newer entry | The store's contract. 100 seeds did not, for the same reason |

## Figures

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

**Queries miss their target.** At 10 million keys one thread fetched a batch's 96 blocks in a row. Each took 33 µs from a period's file (ZSTD, 16 KB), which explains the limit of 7,000 a second.
Since then a batch is fetched in twelve parts side by side, from files with LZ4 and 4 KB blocks (20 µs alone). **Neither change has been measured at full size.**

## What stands in the way

- **The writes' p99 of 565 ms at 10 million keys is unexplained.** A guess: a merge puts about 100 MB through the write buffer at once, and `Backlog` then holds commits back. If so, pace `LayeredIndex.work`, unless the overlay is half full.
- The queries' p99 of 45 ms at a million keys is unexplained too. Those need no disk, and the load shares a JVM with the members.
- A merge rewrites the whole base, so a build's work grows with the square of the entries. A second level of runs would mend that.
- A new shard learns the definitions with its first keys, and queries fail while it builds. The definitions could come with the move's first page.
- Nothing was timed on PostgreSQL.
