# Large values in a feed

## The problem

A feed's entry holds the whole value after its write, so that a reader needs nothing else. A change of one item of a 905 KB inventory therefore filed 905 KB on every replica. One such write a second is 78 GB a day before compression.

## Options

| Option | Verdict |
|---|---|
| The member sends a difference, and the reader keeps each key's last value | It would also spare the network, the log and PostgreSQL. But a reader that starts midway needs a new request for bases, in every store, and a base may expire before an entry that is still promised |
| The store fills the value in from the row | A row's patch is one span, so after two changes far apart it is the whole value again |
| A chain of differences, each from the last entry | The smallest, but a read then costs the whole chain |
| A compression dictionary, or larger blocks | Entries are in the order of their serials, so one key's are far apart |
| **The shard files the difference from a whole entry of the same key and period** | Chosen. Members, readers and the `Store` interface do not change |

The key's last locator names its base, so there is no new kind of record, and an erasure or a new period ends the run by itself. Differences grow from their base. With 100 B a change, the sum is least if a new base
is filed when they reach about 16 times the square root of the size, which is 15 KB for this value.

Only entries of 32 KiB or more are tried. Each costs two look-ups on every replica's thread, and one that misses must unpack a block of each sorted run, since locators have no filter. We put that at up to 160 µs, and did not measure it.

## Result

In `ShardFeedTest`, 200 changes of one item each take under a fiftieth of their 181 MB, through a snapshot and a move.

## What is left

- The commit and the log still carry the whole value in the entry, and PostgreSQL still stores it.
- Small entries are no smaller. One of 600 B takes 330 B on disk, nearly all of it the value.
