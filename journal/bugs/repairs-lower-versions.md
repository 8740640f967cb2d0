# Versions went back after `trust-disk`, and after a chain of restores

A model-run test of the servers found it. A receiver that keeps each key's highest `order()`, as the manual advises, dropped 17 of 40 new writes in `TrustDiskRepeatsFeedOrder`, and all 40 in `OlderBackupLowersFeedOrder`.

## Cause

`trust-disk` raised no version. `restore` added the backup's age and a day to the backup's own versions, so an earlier backup of a chain came out a day lower than a later one had.

A feed's count of dropped periods went back with the disks too. A reader whose cursor held the number that it came to again was not told of a gap. That was a lead from reading, and a test confirmed it.

## Fix

Both repairs take versions to the time in microseconds, by one rule in `VersionFloor`. The count of drops jumps with them. See [the design](../replication/facts-after-repairs.md#versions).

## Cost

Versions take 8 bytes after a repair, and all of a restored store's keys start at the same one. A shard's records are of version 5 after `trust-disk`, and its keys move only to shards that run 0.10.0.

## Tests

`RestoredVersionsTest`, `ResumedShardTest`, `RepairsTest` and `sim --recovery`.
