# A short pause or a reset connection threw a snapshot's copy away

**Found by** a model-run test of the servers, with `PauseRestartsReplacementsCopy` and `ResetRestartsSnapshotCopy`. A new server needed 11 s for its copy. It was paused for 1.5 s during `replace`, or had its connections reset, every 6 s. Each time it began again, so the group stayed one replica short.

**Cause.** JRaft closes its reader of a snapshot when its call to install it fails, and when it calls a change of replicas off. That ended the offer, and the follower's next request for a piece was refused.

**Fix.** An offer that a follower has asked for stays as long as its snapshot does. It holds nothing on the disk, names one snapshot for good, and both ends check the copy as before.

That alone would have brought a new fault, seen by reading JRaft. Each new call to install the same snapshot blocks one more of the follower's threads until the copy ends. After 256 the Raft thread itself would wait, for good. So `Installs` drops a call while one for the same term and snapshot is unanswered. Leaders since 0.4.0 repeat it each second.

**Cost.** After such a fault the leader learns up to a second later that the copy has ended. Nothing is new on the wire.

**Not chosen.** Keeping the snapshot for a minute after the last piece needs a timer and gains nothing: JRaft's next call names the newest snapshot, which ends a copy of an older one.

**Tests.** `SnapshotStoreTest.aCopyGoesOnAfterTheLeaderHasClosedItsReader` fails without the fix. `aCopyWithoutAReaderEndsWithItsSnapshot` and `InstallsTest` guard the rest. Each program passed three times, and its control once. With a pause or a reset every 2 s, a refill and a `replace` each lost no copy, and the new server then led and served the same values.

**Left.** By reading: if the leader has taken a newer snapshot since the copy began, such a fault still starts the copy again. It takes one every 30 minutes. The fix needs a leader of 0.7.2, and a follower of an earlier release still blocks a thread for each fault.

A model-run test of the fix showed the follower's half, with `StallRestartsSnapshotCopy`, which is open. After 600 ms without a heartbeat JRaft forgets its leader, and the same leader's next one cancels the copy.
The draft could be kept and continued if the next copy names the same leader, term and index. That was not built.

The same test ran a follower of 0.7.1 under a new leader. Each reset blocked one more of its threads, and after 256 within one copy it hung until it was restarted. The changelog says to upgrade a server before it is refilled.
