# A leader with a full disk failed every write, and went on leading

**Found by** a model-run test of the servers, as `FullDiskHangsLeader`. The leader's volume had less room than a compaction needs. It logged nothing. A dozen flushes
later every write to the shard failed, beside two healthy followers, until somebody killed it.

**Cause.** We assumed that RocksDB reports every failure to a later call. The source of 11.8.1 says otherwise:

- `error_handler.cc` takes a compaction's ENOSPC for a soft error, which fails no call. `SstFileManagerImpl::EnoughRoomForCompaction` then puts compactions off until twice their size is free.
- `WaitUntilFlushWouldNotStallWrites` waits for fewer files. Only a hard error or a shutdown ends that wait.

The buffers filled behind that flush, and the leader answered "busy" for good. A flush that did fail had a like gap: only the next full buffer told the role, and a leader that turns writes away fills none.

**Fix.** `Database` listens for a compaction that ends badly. That, and any failure of the worker, fails `Storage.failure()`, which the role throws in its next turn. So the server
exits with status 1 and names the folder, as the manual says, and `status` lists it as not answering. The background work is cancelled too, since the role's thread may itself be waiting behind the flush.

| Option | Verdict |
|---|---|
| `onBackgroundError` | Not used. The Java enum has four of RocksDB's reasons, and the callback throws on the others, such as a flush without a write-ahead log |
| Poll `rocksdb.background-errors` | Not used. It gives a count, and the operator needs the cause |
| **`onCompactionCompleted`** | Chosen. It is called with the status of every compaction, without the database's mutex |

**Cost.** A server now exits at the first compaction that lacks room, where it could once go on if room was made within a dozen flushes. Replicas with equally small volumes exit at about the same time.

**Test.** `FullDiskTest` makes the compaction's file a link to `/dev/full`. Without the fix the role hears nothing.
