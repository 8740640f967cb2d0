# Testing 0.12.0's heads, scans, backups and moves

A model that wrote none of the code tested 0ab3643e for 30 minutes, on four cores of a machine whose load average was 50 to 180. It found no loss, no wrong answer and no replica that differed.

The simulation's few keys never leave a shard's table of heads, so **it does not use the heads in the log**. Of the tests, only `ColdKeysTest` sets a smaller `headBytes`.
So some runs used a probe: a copy of `Heads` that forgets early, and compares each head that it takes from the log with its own storage. It would be worth giving the simulation's replicas small tables of different sizes.

| What was tried | Result |
|---|---|
| 450 fresh seeds with the probe and 2 to 7 heads in a generation: plain, with feeds, timers and expiry, with backups and history, and with snapshots | None failed |
| Real servers with the probe, 450 MB heaps and 60,000 keys of 900 B. Puts, updates, patches, ids, history, erasures, runs of deletes and transfers went on beside scans. Leaders were killed and paused, a follower was wiped, a whole shard was killed, and a shard was added and removed | Over 500,000 heads from the log were right. Every scan matched the record for the keys that did not change during it |
| Two backups under that load, one amid `add-shard` with its leader paused, each restored while a leader was killed | Each key had a value that it had during the backup, and the accounts added up |
| A second backup during the first | The first failed and said why, and the second was written |
| During one backup, a replica restarted from a later snapshot, another was wiped, and the first then led | It restored exactly as of the cut |
| 80,000 keys written by 0.11.1: its killed folders opened by this build, and its backup restored. All keys were then updated, and leaders killed | Exact |
| Values, arguments and results of 4 MiB, with history and a feed | Backed up and restored. The values were exact |
| A backup of 24 MB over 10 Mbit/s | 26 s and 25 MB sent, against 23 s and 26 MB on 0.11.1, in one run each |
| A backup that is cut short, or has a flipped bit | Refused, and the sound file then restored |
| A damaged table in the snapshot of a shard's only replica | It started, and exited when the backup read the table. The backup failed |
| A PostgreSQL database of 0.11.1, scanned under writes while `rows_with_values` was unfinished, through a restart, and after it was built | Every scan matched |

## What was seen and not pursued

- With history on and writers that took all the CPU, `add-shard` needed 320 s for 656,000 records, and showed 0% near the end of that. History is not dropped during a move, so the copy chased it. Two or three other clusters shared the cores. It was not compared with 0.11.1.
- A leader with a heap of 256 MB, an eighth of the documented least, ran out of it during `add-shard`. At 450 MB none did.
- The first run took it for a fault that an `update`'s lambda ran again on its own result after an election, and those alarms filled its list, so that run does not count. The second had such a run write a mark. Of 33, none took effect.

Not tried: damage in the log's files that are checked after the start, a refill from a damaged snapshot, a restore into several shards with real processes, cut links, and default heaps with more keys than they hold.
