# An index on large values made a restart take a minute

**Found by** a model-run test of the servers. `RestartReplaysPatchesSlowly` shows it. After 20,000 small writes to values of 2 MB, a restart took 60 s and not 6.

**Cause.** Each patch reads its whole row for the index, and an early snapshot was due only by the log's bytes.

**Fix.** One is also due once the entries since the last took 2 s to apply.

**Tests.** `SnapshotsTest`.

**Cost.** Such a shard takes a snapshot every 15 to 20 s.
