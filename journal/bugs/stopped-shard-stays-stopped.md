# A shard that a wrong clock had stopped stayed so

**Found by** a model-run test of repairs. It is what was left of [the first fix](wrong-clock-stops-shard.md). In `ClockStopOutlastsUpgrade` every write ended as too old after the upgrade, and in a cluster restored from that shard's backup.

**Cause.** The horizon was a year ahead, and nothing could lower it: receipts up to it may be gone, so a retry could run again.

**Fix.** No request that has run is dated after its key's row, so the latest date in any row is a safe horizon, whichever clocks are right. Two earlier tries had left two holes.

| Hole | Closed by |
|---|---|
| A commit lands between the search and the step | `WatchDates` has every replica note the dates that land from then on, and `LowerHorizon` passes none of them. A move or a load meanwhile calls the step off |
| A purged key has no row | The summary keeps the latest date of any purged key. The horizon goes no lower than that |

`HorizonRepair` begins when the horizon refuses a caller whose clock agrees with the group's. `restore` does the same sum while it checks the file.

We first lowered the horizon with no caller. `ShardTest` then showed clocks that were a year behind taking an idle shard's time with them, so that it kept receipts for a year. It now also waits until the clocks have reached the latest row.
Reading RocksDB's part showed another trap: a range that has expired is deleted late, and would have taken the new receipts. The step deletes it at once.

**Still open: where an earlier release has purged a written key.** It kept no date, so the old horizon stands in for it. Take a request that is dated ahead. In one run it ran on a key that was then deleted and purged, and in the other it is new.
The disks are the same, and the first must not run while the second should. So no design serves both, and we refuse both. [Serving the keys that have a row](retry-ran-twice-after-lowering.md) was undone. `export` and `import` into a new cluster end it, at the price of the receipts.
A shard with a request that was itself dated ahead waits until that date.

**Cost.** None for calls to a healthy shard, and 17 bytes in a summary. A repair reads all rows once.

**Tests.** The program passed four times. `HorizonRepairTest` failed without the noted dates, without the purged ones, and without the deletion. Its last check is the open case.
