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
