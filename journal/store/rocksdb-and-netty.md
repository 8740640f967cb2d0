# Our code against RocksDB's and Netty's source

We run RocksDB 11.8.1 and Netty 4.2.21. The sources at hand were RocksDB's 11.9 and Netty's 4.2.8 development trees, so
each fault below was also reproduced on the version that we run.

## Faults found

### One flipped bit rolled a shard back

We relied on RocksDB's checksums for a whole snapshot. But it reads its manifest as it would a log that a crash may have
torn: a record whose length runs past the end of the file is taken for the end (`kBadRecordLen` in `log::Reader`). A
snapshot's manifest is never torn, and its size, which we did check, stays the same.

A snapshot with two tables had a manifest of 321 bytes. One bit was flipped in the length of each record in turn:

| Result of opening it | Records |
|---|---|
| No error, and the key was absent | 1 |
| No error, and the key had its older value | 2 |
| No error, and the right value | 1 |

The replica would then have applied the log after the snapshot to an older state, and differed from its group for good. A
first try, which flipped a bit of every byte, never ended: `RocksDB.open` spun for ten minutes on one of them.
`CheckpointSeal` now checksums all but the tables. A snapshot of 0.1.0 has no seal, and is replaced within 30 minutes.

### Each crash left 17 MB behind

The Java binding unpacks its library into the temporary folder under a fresh name, and deletes it at a clean exit. A server
whose disk fails halts, so one that a supervisor kept restarting would have filled that folder too. The file is now deleted
as soon as it is loaded.

### TLS made 18 KB of garbage for each small write

Our allocator had no heap arenas, since we only ask for direct buffers. With the JDK's engine, `SslHandler` takes a heap
buffer of a whole record for each write, and got a fresh array every time. The sending thread allocated 18,752 B for a
lone message of a few bytes, and 1,981 B with heap arenas. The effect on CPU was not measured.

## Checked, and sound

| We assume | The source |
|---|---|
| A checkpoint is whole without a write-ahead log | It flushes first, and syncs the files that it copies and its folder. We also flush after each buffer. |
| No atomic flush is needed | There is one column family. |
| A failed flush or compaction is not lost | A flush that is waited for returns the background error. Ours fails the chain of drains, and the role at its next buffer or snapshot. Until then reads are right, since a buffer is kept until it is written. |
| A write stall does not block the role | Only the worker writes. A leader answers "busy" while two buffers wait. |
| A failed iterator is not an empty one | `status()` is checked after each page. |
| Nothing native leaks | Options, filter, cache and limiter close with the database; batches, slices, iterators and checkpoints with their call; a backup's view on a change of leader, or after 60 s. |
| Restoring is safe | No file is ingested: a snapshot's tables are linked, and a backup goes through the log. |
| `isWritable` covers TLS | `SslHandler` counts its own queue against the channel's water marks. |
| A peer that does not read costs bounded memory | Netty bounds nothing, so `LinkTable` does, for each peer and for the process. |
| Reads need no pause | `autoRead` stays on. Netty reads a bounded amount from each socket in a turn, and the roles refuse work. |
| Every buffer is released | The transport's tests and fuzzers report no leak at Netty's `paranoid` level. |

The rows on errors, stalls and reads come from reading alone. No test fills the disk under RocksDB.

## Left as it is

- Tables are checked block by block as they are read, not when a snapshot is opened. So a leader can copy a rotten block to
  a follower. Both then stop when they reach it, and neither gives a wrong answer. Checking at each start would make a
  restart as slow as reading the shard.
- A snapshot that falls due while two buffers wait for the disk blocks the role until they are written.
