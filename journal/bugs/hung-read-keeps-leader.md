# A leader whose database hung under a read went on leading

**Found by** reading. `DiskWatch` sees the log and the vote, and `RoleWatch` the role's thread. The store's other threads counted as stalled only once its buffers were nearly full, which a hung read or a light load never brings about.
Cold reads, scans, history, feeds or timers would have waited for as long as the disk did.

**Fix.** `DiskThreads` makes all of those threads. A replica is also stalled while one of them has been at one task for 10 s, so it hands over, and `status` shows it as catching up.

**Cost.** One reading of the clock for each task, and one at each of a leader's turns while a task runs.

**Test.** `HungStorageTest` failed without the fix. `SlowDiskTest` shows that a stalled leader gives way. No real disk was made to hang in a read.
