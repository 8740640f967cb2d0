# What a test of 0.12.0's store found

A model that had not written the records of version 6 read their code, and ran real servers on four cores of a busy machine.

## Finds

| Find | Test | State |
|---|---|---|
| [After the upgrade, a backup could lack receipts](../bugs/upgraded-replicas-filed-receipts-apart.md) | `UpgradedReplicasTest` | Fixed |
| `lab run --upgrade-from` with `--history` waited two minutes and failed | None by this test | The lab now refuses that |
| `docs/formats.md` named a wait for level 0.10 that had been removed | | Corrected |
| `ReleasedDataTest` failed once on PostgreSQL: it expected `keys` to leave out an expired key, which is promised only with a view that has a time to live | The same | It now makes that view |

## What held

One member wrote 96 keys under its own ids, with arguments, results and events of 1 to 2 KB, so that periods got their own files and were dropped during each run.
Receipts were kept for 90 or 150 s, and history and events for 80 s. It checked each result, and retries of any age, some under another time.
It also checked each history that it read for gaps, the order of events, the count of sent commands, and that erased keys showed nothing.

The times of erasing were shortened in a copy of the servers' classes: a segment of the log 4 s, its wiping 12 s, a snapshot 20 s, a full merge 25 s.

| Run | Writes | Steps | Violations |
|---|---|---|---|
| New cluster | 265,000 or more | Kills of one replica or all, refills, `add-shard` with a refill during it, a backup of two shards restored into one | 0 |
| From 0.11.1, killed; with the fix | 85,000 | `add-shard`, kills, refills, `trust-disk` on one whole disk, `remove-shard` | 0 |
| Periods made busy a thousand times sooner, for about 300 column families; with the fix | 81,000 | 24 more tables with history and changes, `discard`, `shortenTo`, kills, refills | 0 |

A minute after the first two runs, no file of any server held an erased value. Each table was read through RocksDB, and each file searched as bytes.

In the third run, three quarters of the large histories' reads timed out. Four JVMs of the simulation shared its cores, so this was not looked into.

A receipt may now replace another of its name. By reading: the second runs only if the first is older than it, and past the retention by the owner's clock.
A retry of the first is then too old, or is told that the name was reused if the retention has been raised since. It does not run.

## Not tried

Releases before 0.11.1, transactions, several members, loss of power, pauses and partitions, `trust-disk` with a real loss, the limit of 512 families,
erasing at its real times, and fresh seeds of the simulation. The backup that changes replicas ran only on scripted shards.
