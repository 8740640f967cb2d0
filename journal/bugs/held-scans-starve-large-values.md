# Small pages of a scan starved a member's large values

A model-run test of the core found it, with `HeldScansStarveLargeValues`. At 500 pages of five keys a second, on a nearly idle cluster, over a third of the pages and of that member's 20 kB saves failed. It came with 0.7.0.

## Cause

A page counts as 256 KiB in the line for large values. Since 0.7.0 it is held back for 52 ms after it arrives, and it kept that room meanwhile. So 16 to 64 pages filled the line.

## Fix

When a page arrives, its call leaves `Admission` and counts only the page's real size. Scans also have a line of their own, since each waits for every shard, and those that waited for a dead one held up large writes to the others.

## Cost

A member can hold another 4 to 16 MiB, in pages.

## Tests

`SmallPagesTest` and `DeadShardTest.scansThatWaitForItHoldUpNoLargeWrite`. Both failed before.
