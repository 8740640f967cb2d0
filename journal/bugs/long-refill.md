# A large shard's replica was never refilled

**Found by** a model-run test of the servers. `LongRefillNeverEnds` shows it. A copy took an hour, the leader cut its log meanwhile, and the follower copied again and again. It said that it was ready.

**Cause.** JRaft's timer took a snapshot every 30 minutes, and each cut the log. Only those that were due by bytes waited for a copy, and only while files were being sent. Readiness asked for the index that the leader had at the follower's start.

**Fix.** The leader marks a follower at its first request for a file, until it has accepted the log up to the committed index. While such a follower answers, the timer's snapshots are left out, for eight hours at most, since the log holds erased bytes. They are not taken as early ones, which would make an interrupted copy start again. `FollowerLag` times how long a follower takes to apply what its leader has committed. Beyond 5 s it is not ready, and `status` shows it as catching up.

**Tests.** `SnapshotsTest`, `FollowerLagTest`.

**Cost.** A slow follower is unready where it was ready before. A refill of over eight hours may still have to start again, and so may one during which the log grows to twice the snapshot.

**A bug in this fix.** `SlowFollowerFillsLeadersDisk`, from a model-run test of it, has a follower whose link is slower than the writes. It never caught up, and the leader kept its log until its disk was full. Now no snapshot is put off once the free room is under an eighth of the snapshot plus three least stretches. `SnapshotsTest` has the case. So a refill on a disk that is nearly full may have to start again.
