# A flipped bit in a leader's log stopped its shard

**Found by** a model-run test of the servers, with `RottenLogStopsShard`. A follower that was behind restarted, the leader met the damaged entry and exited, and the two sound replicas never elected a leader.

**Cause.** The follower had not caught up, so its vote counted only if all three agreed. Any death of the leader during a catch-up did the same, until it returned; a damaged one never does.

**Fix.** The follower's vote counts in full for a log that reaches the end of the dead leader's, as the follower heard it. [The design](../replication/votes-while-catching-up.md) has the proof.

**What is left.** If the leader dies before the follower has heard it, or with entries of that moment that no other replica got, the two cannot know what is missing. The damaged server must then be started empty, which loses nothing.
Its message used to say to wait until the others had caught up, and now covers this case too.

**Cost.** None.

**Test.** `DamagedFolderTest.aLeaderWhoseLogIsDamagedStopsAlone`. Without the fix nobody led in 60 s.
