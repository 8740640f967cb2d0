# Deleted ranges piled up in a quiet shard's memory

**Found by** a model-run test of the limits, as `ShortRetentionSlowsQuietShard`. A hundred topics kept their events for 1 to 3 s. Under a constant load the shard came to use a whole core and 700 MB outside its heap, and after a minute its consumer got nothing more.

**Cause.** Each dropped period deletes a range from its feed's first key. RocksDB splits all deleted ranges in its memory table into pieces that do not overlap, and does so anew at the first read after each deletion. Nested ranges give the square of their number. Only a flush ends that,
and we flushed by bytes alone, of which such a shard has few.

| Option | Verdict |
|---|---|
| Delete only the period that has just gone | Not built. The work would still grow without end, though more slowly, and receipts' ranges nest too |
| **Flush after 1,000 ranges** | Chosen. It is RocksDB's own `memtable_max_range_deletions` (`MemTable::ShouldFlushNow` in 11.8.1), and covers every kind of range |

**Cost.** A small flush for each 1,000 ranges: a few a second in this program, and one in three hours from receipts alone.

**Test.** `RocksStorageTest.deletedRangesLeaveTheMemoryThoughLittleIsWritten`. Without the fix no file is written.
