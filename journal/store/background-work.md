# Compactions, snapshots' checks and timers on a small disk

A review compared 0.11.1 with RocksDB's source and with a common cloud volume, of 125 MiB/s and 3,000 operations a second. **We had no such disk.** These three changes are reasoned and unit-tested, and none was measured on one.

## The least rate of compactions

It was fixed at 150 MiB/s. The limiter counts only writes, and a compaction reads as much, so each merge would have filled that volume and the log's syncs would have queued behind it.

| Option | Verdict |
|---|---|
| A setting | No. Nobody would know what to set |
| RocksDB's self-tuning limiter | No. It rises whenever it is the limit, which is in every large merge |
| Only lower the least rate | Merges would fall behind until RocksDB stalls a flush, and then get everything at once |
| Follow the time that the log's syncs take | Not built. It is the true signal, but could not be tuned without such a disk |
| **Three times the last half minute's new records, and at least 40 MiB/s** | Chosen. A flush reads nothing, and gets at least 80 |

## The check of a snapshot that is offered

A leader read its whole snapshot at full speed before it sent a byte, and again for each new offer. The review proposed to keep the verdict with the snapshot, and to pause between files. A paced check would put a copy of 100 GB off by half an hour,
and a kept verdict would hide damage that came later. So each table is now checked just before it is sent. The sending finds it in the operating system's cache, and a copy that resumes checks only what is left.

The copy itself is still as fast as one request at a time allows.

## A new leader's first poll of timers

Timers that have run leave tombstones until a full merge, and only a replica that had been polled knew the gaps. The review saw 1.3 s for a first poll, and inferred 10 s at 8 GB, at which a disk counts as hung.

| Option | Verdict |
|---|---|
| Bound a search with `setMaxSkippableInternalKeys` | Not built. Java is not told where the iterator gave up, so it would have to bisect the time. That doubles the work, and timers are as late as before |
| **Each replica searches for gaps after every 50,000 removals, and after it loads a snapshot** | Chosen |
| Keep the gaps in snapshots | Not built. It would also spare the first poll after all replicas restart, which still steps over every tombstone |
