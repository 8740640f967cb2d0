# A leader whose disk hung under large writes went on leading

**Found by** a model-run test of the servers, in a search for more of [the full disk's kind](full-disk-hangs-leader.md). `HungDiskKeepsLeader` shows it. The leader's syncs hung while values of 1 or 2 MB were written. Once its buffers were full every write failed, to the end of the run, and `status` listed it as a plain leader.
With values of 500 KB or less it exited, as the manual says.

**Cause.** A leader exits when its log is 2,048 entries behind. Large entries fill the store's buffers first. The leader then turns writes away, so its log grows no more.

| Option | Verdict |
|---|---|
| Exit when the buffers stay full | Not built. A long compaction does that to all replicas at once, and they would all exit |
| Count the log's lag in bytes | Not built. It would miss a database that stalls while the log's syncs get through |
| **Hand over** | Chosen. It needs a follower that keeps up, so it does nothing when all are slow |

**Fix.** A replica is *stalled* while its last buffer fills and its worker has been at one task for 3 s. A stalled leader hands over to any follower that keeps up. A stalled follower reports that it is catching up, so it is handed nothing, and `status` shows it. In the program no write fails now.

`status` also names a follower that stays over 100 entries short of its leader for 3 s. A tester had seen one that was 15,000 behind listed as healthy.

**Cost.** Under overload a shard's lead may move. A try holds calls for at most 400 ms, once a second. `status` exits with 3 while a follower lags.

**Tests.** `SlowDiskTest.aStalledLeaderGivesWayToTheFollowerThatIsNot`, `BacklogTest` and `FollowerCheckTest`.
