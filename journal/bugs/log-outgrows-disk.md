# A shard's log grew to over half of its history

**Found by** a model-run test of the servers. `HistoryOutgrowsManualsDisk` shows it. At 50 MB/s, a disk of the manual's size was full after 5 GB of history, with 2.9 GB of log.

**Cause.** Each of the log's two stretches grew to between a quarter and three eighths of the snapshot. That rule spares a coordinator rewrites, but a shard's snapshots are links. The log's files were never deleted. With that mended the disk still filled, since all the history was in one period, and RocksDB merged that whole.

**Fix.** A shard's stretch is a thirty-second of its snapshot, and at least 256 MiB as before. A follower that is being refilled still gets the old allowance. A free file that is due to be wiped is deleted if 64 others are ready, since a new one costs what a wipe does. The leader closes a period that has a tenth of its disk, with a new step of the log. A limit of an eighth of the shard's data was rejected. It would have given every young table some forty more periods, and each read of history seeks in all of them.

**Tests.** `SnapshotsTest`, `FileLogTest`, `LargePeriodTest`.

**Cost.** On a busy shard of over 1 GB, a follower that was away needs a copy up to eight times sooner. At 13 MiB/s and 100 GB, that is after four to twelve minutes.
