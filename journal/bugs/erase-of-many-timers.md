# One erase stopped a shard, or killed its server at every start

**Found by** a model-run test of the limits, as `EraseOfManyTimersStopsShard`. Erasing a key with a million timers stopped its shard for 10 s. With two million on a long key the server ran out of memory, and did so again at each replay of its log.

**Cause.** The erasure's step gathered all of the key's timers on the heap, and deleted them on every replica's one thread.

| Option | Verdict |
|---|---|
| Delete the timers in steps before the erasure | Not built. An erasure that then fails has lost them |
| Hold back the key's new timers until the old are gone | Not built. Other keys' sends would wait too |
| Hide them, and have the leader log their deletion, as for history | Not built. Gigabytes of names would pass through the log |
| **Hide them, and let each replica delete its own** | Chosen. A hidden timer answers as a deleted one does, so replicas need not agree on which is which, and the log is unchanged |

**Fix.** The step deletes up to 64 timers, and passes over a limited number of deleted ones. Beyond that it notes the key and its version in `ErasedTimers`. A timer that is set afterwards bears that version, and all others are hidden from runs, listings and backups.
`TimerSweep` deletes them, 256 at a time and at most 25,000 a second. A move waits for the sweep before it seals the key's range.

A replica of 0.9.1 would run hidden timers if it got them in a snapshot. So below level 0.10 the step still deletes all, but a page at a time. That is how a server replays the erasure that killed it. On a folder in which 0.9.1 had died of two million timers with keys of 1,000 B, this release served after 138 s on a busy machine, with none left.

**Cost.** `add-shard` and `remove-shard` may wait about a minute for each million erased timers. Listings may have empty pages meanwhile. During an upgrade from 0.9.1 such an erasure still holds up its shard.

**Tests.** `ErasedTimersTest` covers runs, listings, new timers, a second erasure, a snapshot, a backup and a move. `SortedReadsTest` has the limits of the search in RocksDB.
