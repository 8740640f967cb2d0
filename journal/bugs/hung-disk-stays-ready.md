# A server with a hung disk stayed ready, led, and did not stop

**Found by** a model-run test of the servers. A follower's `/ready` gave 200 after 30 s in one sync, so a rolling restart stopped its shard (`HungFollowerStaysReady`).
A lease leader went on leading, and after SIGTERM never exited (`HungLeaseLeaderStays`).

**Cause.** Nothing watched the disk itself. Only a leader with 2,048 unsynced entries gave up, and a clean stop waits for the log.

**Fix.** `DiskWatch` looks at the log's and the vote's present write four times a second, on a thread that never waits for the disk.
After 2 s in one write the replica is not ready, until 5 s after it. After 10 s a leader exits, if its group has committed entries that its own disk lacks. So a stall that all disks share stops nobody.
A follower does not exit: if its disk comes back, it can vote at once, which a restarted one cannot. A clean stop gets 20 s. Leases and votes are unchanged.

**Limit.** A disk is seen to hang only once something is written to it.

**Test.** Both programs, and `DiskWatchTest`.

## Open: a voter with syncs of 3 s

`VerySlowVoterStopsShard`: after a restart of the leader, a shard of three took its next write after 16 s. The restarted replica may have an old disk, so the election needs the slow one, which must store its vote.
Some seconds are therefore unavoidable. Each term that is tried costs it two syncs, and three terms were used. Such a server now fails `/ready`, so a roll does not go on beside it.
