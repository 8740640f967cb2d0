# A member of 0.9.1 found no whole value in new records

**Found by** a model-run test of 04cc0f3c, before its release: `OldReaderRereadsHistory`. Paging through 60,000 commands took 12 s, not 0.9 s; on PostgreSQL 55 s, not 1.9 s.

**Cause.** To make room for the mark that rules out timers, a whole value was written as a delta. So 0.9.1 began each page at the row.

**Fix.** A whole value has its old form, and [its place is the mark](../features/restore-and-other-sides.md).

**Cost.** The places of whole values are now a part of the format.

**Test.** `UndoTest`'s stored forms failed without the fix. It and `HistoryTest` check that no record of a timer passes for a plain command.
