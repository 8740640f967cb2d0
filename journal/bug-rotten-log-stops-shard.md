# A flipped bit in a leader's log stops its shard

**Open.** Found by a model-run test of the servers. A follower that was behind restarted, the leader met the damaged entry and exited, and the two sound replicas never elected a leader.

**Cause.** Only damage to a snapshot hands the lead over first. The follower has not caught up, so its vote counts only if all three agree.

**A way, not tried.** Hand over on a damaged log too, and keep voting until a successor leads.

**Test.** The program `RottenLogStopsShard`, which is expected to fail.
