# PostgreSQL under a long snapshot, and the age of a row

While any snapshot is open, PostgreSQL keeps every later version of every row, and a look-up by key steps over all of them. In 0.3.0 each call
updated one row of `lanes`, so a call went from 0.3 to 3 ms after 60,000 calls beside a `pg_dump`. Four things had that shape.

| What | Now |
|---|---|
| The row of each connection | A call inserts (lane, number), and every 32nd deletes those before it. The newest is found first |
| The row of `store`, which every call reads and every purge updated | It changes only when something is dropped, in steps of 10 s |
| The purge, which searched from the oldest entry of its index | It starts where the last one ended |
| A hot key's own row | Its index key changes every 128 versions |

The last was the hard one. A guild bank at 280 commits a second has a million versions after an hour.

| Option | Verdict |
|---|---|
| Scan the index backwards, or update by `ctid` | Mends the look-up. But whenever the row leaves its page, the check of uniqueness still visits every version |
| An index that is not unique | Needs a lock for each new key, and leaves the table with no primary key |
| Hot keys in a second table that only grows | Every reader must look in two places |
| **Primary key (key, version / 128)** | Chosen. The newest is found first, in one probe. One update in 128 writes to the index |

The key no longer keeps a row unique by itself, so a batch that inserts looks once more for a row of a later era. Processes of format 1 need the old
primary key, so a migrated table keeps it until `finish_upgrade`. The procedures have one text for both: `r.era` is a column in one, and in the other a
function, which PostgreSQL lets one call as if it were a column. That works only with the schema in the search path, which a hung test taught me.

A test counts the pages that 128 rounds of claim, read and commit touch, after 256 versions and after 1,536.
With the old primary key the second count was 69,672 pages against 18,399; with the new one it must stay under one and a half times the first.

## A row's age with no wall clock

A direct read may skip its 50 ms if the row is older than that. Each load returns the server's snapshot, the process notes when it came on its own
monotonic clock, and later reads send back the newest that is over 50 ms old. A row whose `xmin` is visible in it is at least that old.

- The snapshot's `xmin` alone would be simpler, but any long writing transaction on the server holds it back.
- It is taken before the call has an id of its own, so all ids in it are below one that reached the standby, and none is given out again.
- It names its server, since ids mean nothing on a logical copy.
- `xmin` has 32 bits. A very old row can look new, which costs a wait; a new one cannot look old.
