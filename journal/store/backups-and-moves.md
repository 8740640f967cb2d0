# Backups and moves of a large shard

## The problem

For 30 million rows in 5.6 GB of tables, a study of 0.11.1 measured 176 s and 18 GB for `backup`, and 190 s for `add-shard`. A backup read one shard after another, on the thread that also writes the database, and
sent every byte uncompressed. Only the leader had the backup's view, so any election failed it. Thirty-six shards would have taken hours, and would seldom have got through without one.

## Backups

| Option | Verdict |
|---|---|
| Copy the tables' files | Not built. It is as fast as the disk, but the files hold erased values and replaced bytes, which no backup may |
| Compress in the command | Not built. Three times the bytes would pass through the shard's thread and the network |
| **Each shard screens, folds and compresses its pages, four stretches at once** | Chosen. The command only writes them, so it can serve all shards together |
| Keep the view as a checkpoint on disk | Not built. It would outlive a restart of all replicas, but needs a second open database |
| **The cut is a step of the log, so every replica has the view** | Chosen. A request names its stretch, so no replica keeps any progress |

The stretches' borders are the first keys of the tables' files. They are only keys, so they suit every replica.

A leader that has restarted has no view, and a preferred leader soon leads again. We first had it answer "not the leader" and name a follower. The caller does not follow such a hint, but asks the follower who leads, and came straight back.
So that leader now relays the request.

| Compressor, for pages of the study's values, on one busy core | MB a second | Size |
|---|---|---|
| Zstandard, in aircompressor's Java | 110 | 24% |
| **LZ4, likewise** | 840 | 26% |

We chose Zstandard first, expecting 250 MB a second, and 2 million rows then took 20 s. The native one would be quicker, but is one more library to unpack where the temporary folder is `noexec`.

While a leader's entries take over 15 ms to replicate, it reads one stretch at a time.

## Moves

We took the "two scans" for the copy and the sweep. The command does not wait for the sweep. They were a new shard's first twelfth and then the rest, and a sweep ran beside the second, so `add-shard` made four passes in all.

| Change | Why |
|---|---|
| Keys are tested off the role's thread, and values that stay are not copied | That thread decoded every record's key |
| A page holds 1 MiB of wanted records | Each synced round at the target carried about 250 KB |
| Four stretches are read ahead | The first twelfth wants one record in 24, and so was bound by one reading thread |
| No sweep begins while a copy runs | One sweep does for both moves |

**There are still two passes before the command ends**, and the second is bound by the target, which takes one page at a time through its log. Records are sorted by name and keys are moved by hash, so no file can simply be handed over.
The next step would be for the source to write the wanted records to sorted files, which the target's replicas fetch and ingest, with only the files' names in the log. That would also let a move go on under a new leader.

A move does not slow down for commits. We left that out on purpose: shards are added when they are overloaded, and a slower copy lets changes pile up until it gives up.

## Measured

One run on a quiet machine, with 10 million rows, cold files and no other load. The source's three replicas shared 8 cores with the command, and the new shard's had 8 more. 0.11.1 was not run beside it.

| | 10 million rows | Three times that, inferred | The study of 0.11.1, at 30 million and one replica | Wanted |
|---|---|---|---|---|
| `backup` | 23 s; 1,482 MiB | Up to 69 s; 4.7 GB | 176 s; 18 GB | 45 s; 7 GB |
| `add-shard`, with the new servers' start | 63 s, of which the second move's 9.2 million records took 33 | 130 to 190 s | 190 s | 60 s |

**Both times miss their targets, and no gain in `add-shard` has been shown.** The second move ran at 280,000 records a second. We did not find out how the first 30 s divide between the servers' start, their leader's election and the first twelfth.

At 30 million rows, beside another cluster on the same disk, `backup` later took 63 s for 4.4 GiB, and `add-shard` 176 s. [Moves were then rebuilt](long-moves.md).

## Larger reads

A profile of a backup had 57% in RocksDB's iterator. Each page began a new one, whose reads started again from one block of each sorted run. A part is now one pass, and long passes read 128 KiB at once, also for moves.
The command syncs its file every 16 MiB in the background, where it had left gigabytes to the end.

A backup of 30 million rows then took **49 s** for 4,470 MiB, in one run beside another cluster at full load on the same disk. The 45 s are missed by a tenth. All six readers still wait for the slowest in each round, and for the command; asking for the next round early is what is left.
