# Cold rows: what a key's first touch costs a shard

## The problem

As shipped, every key starts with no owner, and many workloads keep meeting such keys. A first read is now answered from the store, and a first write is a
read and one commit. So rows are read tens of thousands of times a second, on the thread that also applies commits.

`ShardBench` runs a leader and a follower on RocksDB with no Raft and no sockets. These are its last rounds with 500,000 rows of 512 B, on 8 cores of a machine whose
others were busy. Times on a quiet machine were about 0.6 of these; runs side by side repeat to about 20%. Each cell is the role's thread, then all others.

| µs for each | Before | No block cache, a flag for patches, prefetching | And a kept buffer for encoding |
|---|---|---|---|
| Read of a stored row | 28.4 + 2.0 | 9.4 + 18.1 | 8.4 + 15.8 |
| Claim of a stored row | 27.8 + 1.8 | 10.4 + 16.8 | 9.7 + 15.3 |
| Read of an absent row | 3.6 + 0.5 | 4.5 + 4.3 | 3.7 + 4.0 |
| Commit of a patch: leader, follower | 3.9, 2.9 | 3.6, 2.7 | 2.7, 2.2 |
| The same, bytes allocated | 2,239, 1,529 | 2,278, 1,553 | 1,870, 1,145 |

We had expected commits to be the cost. Their roofline is four or five cache misses, about 0.6 µs, and they take two to four times that. At 14,400 a second that is
a tenth of a core over three replicas, so little was spent on them. A read's roofline is about 1 µs too, and RocksDB takes ten to thirty.

## Making the read cheaper

Six settings, a few at a time on that busy machine, with 600,000 rows that compress by half:

| | Fresh rows | After two rounds of patches |
|---|---|---|
| 32 MiB block cache, as in 0.3.0 | 21.2 µs | 30.1 |
| **Reads do not fill the cache** | 13.7 | 19.3 |
| And mapped files | 13.4 | 18.9 |
| And blocks of 1 KiB | 13.7 | 22.6 |
| And no compression | 14.8 | 21.5 |
| And mapped files with no compression | 12.5 | 16.5 |

Only the cache mattered: a row that is read is taken, and not read again. We had guessed decompression and the system call. A profile showed no other peak,
only cache misses in each file's filter and index. Mapped files would also turn a disk error into a crash. The losers were settings, and are in no commit.

Two reads were not needed at all. A head now says whether the last commit was a patch. And while no head has been dropped from memory, a key
without one does not exist, so no replica asks RocksDB about a new key. That change came after the table above, and was not timed alone.

Keeping every row in memory would reach the roofline. It was not built: it takes 600 MB for each million keys on each replica, beside the same bytes in the page cache, to
save about 10 µs of a call whose sockets cost more than that.

## Keeping reads away from commits

| Option | |
|---|---|
| All on the role's thread, as before | A turn of 256 reads holds commits for 3 to 7 ms, and a disk that must seek for far longer |
| All on other threads | Two wake-ups for each lone read, which cost more than it does |
| **On the role's thread for up to half of its time, and the rest prefetched** | One rule covers a burst and a slow disk |

The other threads only fetch bytes. The answer is still made on the role's thread, after the same checks of locks and ranges, and the write buffer is asked
first. So the protocol did not change. A fetch is thrown away if a buffer was frozen meanwhile. A claim that is answered late may find itself fenced.

## A claim that rides on the first commit

A write with the flag means "claim, then commit". The leader logs exactly those two steps in one entry. We first meant to make the claim conditional on the version, as one step.
That needed a new step that 0.3.0 cannot apply, a rule for purged rows whose floor moves between prepare and finish, and another for a key that is in a commit twice.
An unconditional claim by the holder of a grant is always allowed, so the two steps need none of those, and the audit file shows both.

The reply to a read carries the horizon, for a blank ledger, under a new tag. Its presence also tells the member that this leader takes the flag.

## The wait of a read

A row that had left memory counted as written when the last table of heads was dropped, so each drop made all such reads wait for 50 ms. What is dropped was last written
a whole generation earlier, and now counts from then.

## The whole store

`StoreLoad` on two shards of three replicas with 2 million rows, servers and load together on 8 cores, one run each of 8 to 10 s a step. The disk was shared with other work. The
new side also has the shorter Raft round and the leader's lease, so the gain is not the store's alone.

| Each second; p50 / p99 in ms, and servers' cores | 0.3.0 | Now |
|---|---|---|
| Claiming and writing the rows | 25.0 s | 18.9 s |
| 200,000 patches | 5.1 / 33; 4.5 | 4.0 / 15.5; 4.2 |
| 14,400 patches | 2.5 / 4.9; 2.4 | 1.9 / 3.9; 2.1 |
| The same with 60,000 reads: commits | 7.1 / 29; 4.4 | 3.4 / 11; 3.7 |
| Those reads | 6.8 / 36 | 1.3 / 12 |
| 100,000 whole values | 4.0 / 16; 4.8 | 3.7 / 44; 3.9 |

**A p99 of 10 ms at 200,000 a second was not shown**, and no run had the 32 cores for which that target was set. The tail of whole values was worse, in one run on a shared disk, and
we did not find out why.

The CPU at 14,400 a second is half of that at 200,000, so it is spent on rounds and not on commits. In another run, Raft's threads took 1.1 cores, the roles' 0.9, of which applying
the commits is about 0.1, and the replicas' background threads 0.2.

## Not built

- **Fencing a dead member once at each shard.** It would spare a takeover its claims. But a read of an orphan now needs no claim, and a write carries its own, so what is left to save is one
  small step in an entry that is synced anyway. The rule would have to know whose each epoch is, since a live runner commits under a dead lender's.
- **Patches of several stretches.** A value that changes in two distant places is still written whole. Margins are now in four stored formats: the
  ledger, the log, the records and PostgreSQL's rows.

## Rows in memory after all

A plain `lab run tidewater --members 16 --keys 2000000 --rate 750000` failed 60,000 calls, though a sweep had held twice that rate. Timers inside the processes showed reads waiting over 25 ms at the
shard. A claim's answer needs its row too and stands in the same queue, so keys stayed cold, and cold keys made more reads. The sweeps had hidden it by taking the keys at lower rates. A profile gave RocksDB's `get` 31% of the leader's thread.

| Option | Outcome |
|---|---|
| Keep the drained write buffers as a cache | Not built. They hold what was written lately, and the rows that get read are the others |
| Keep only the row just read, for its claim | No gain that could be seen |
| Fetch every row on the other threads, 64 batches at once | A store read took 4.4 ms in the mean, against 2.6 from memory, switched in turn within one noisy run at 750,000 |
| Rows in direct memory or a mapped file | Not built. The first would grow a server past a container's limit unasked, and the second writes every patch to the disk again |
| **All rows and patches on the heap, as far as they fit** | Kept (9656342). The archive's heap went from 2 to 3 GiB for it |

We had rejected the last one above, because it saves 10 µs of a call whose sockets cost more. That compared the wrong things: the sockets' cost is spread over all members, and those 10 µs fall on one thread.
The losers were switches in throw-away builds, and are in no commit.

Settings were switched every 0.7 s in one run at 300,000 a second, on 32 cores, while 13% of reads went to the store. The host was busy, so only the differences count.

| A read's wait at the shard, ms | Mean | p90 | p99 |
|---|---|---|---|
| RocksDB, and keys taken in rounds of 50 ms | 4.07 | 12.8 | over 25 |
| Rounds of 10 ms alone | 1.98 | 5.3 | 10.6 |
| Rows in memory alone | 0.36 | 0.59 | 7.0 |
| **Both** | 0.18 | 0.44 | 1.4 |

Rounds of 2 or 3 ms were no better, and took the coordinators from 1.3 to 2.1 cores. A first version still sent a burst's reads through the other threads once the role had used its half of the time, and backed up again at 600,000.
A row that is in memory is now always answered at once. The plain run at 750,000 then had no error.

A caution for whoever repeats this: the first run on a new virtual machine is far worse than the next, since the host backs its memory only as it is touched. The run with 60,000 errors was such a first one. The run after it, at
1,000,000, failed in the same way.
