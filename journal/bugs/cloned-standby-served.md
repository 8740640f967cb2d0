# A cloned standby passed for its restarted primary

Found by a model's reading of [the fix for restarts](restart-called-a-copy.md), and never released. A standby was cloned from a stopped primary. Later, while a process was cut off from the coordinator,
that standby was shut down and started as a primary, with no promotion. A start on it was admitted beside the original.

**Cause.** A note proved an orderly restart by the timeline and by the time at which the statistics were last reset. Such a clone has both.

**Fix.** The first note after each start of the server analyzes the one-row table `last_server`, and notes the time of that. It is among the statistics, which no log carries and which reach the disk only at an
orderly shutdown. So a server that has it was started from files that the noted one left when it stopped.

| Considered, not built | Why not |
|---|---|
| Refuse if `pg_last_wal_replay_lsn()` shows a recovery | A second restart clears it |
| Count the inserts into `calls` | Refused starts raise the clone's count until it passes |
| A row in an unlogged table | As sound, but a new table, of the kind that `open_2` refuses |

**Cost.** One `ANALYZE` of one row, in the first outage of the coordinator after each start of PostgreSQL. The sign is lost with `track_counts = off`, or if an operator analyzes that table or resets the statistics after the last note.
A restart at another address is then refused until `after_restore()`, as one after a crash is.

**Test.** `ClonedStandbyTest`, on real servers, failed without the fix.
