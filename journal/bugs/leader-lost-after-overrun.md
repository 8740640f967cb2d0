# Calls failed when a leader froze soon after an overrun

**Found by** a model-run reading of [the fix of overruns](overrun-shard.md), and shown in simulation. It was never released.

**How it showed.** A burst had been worked off, and the fleet was idle. The leader froze, and up to half of the members' next calls timed out, though a successor served within about a second. No lease is at stake, since the lease group never counts as overrun.

**Cause.** A long queue was remembered for over 30 s unless a prompt answer followed, and meanwhile the group was probed only every 4 s.

**Fix.** A member that has no request out forgets the queue once that has had time to pass.

**What failed.** Probing all replicas each second, and probing only those followers that owe no answer. Both brought the collapse back: 176 to 693 reads in 10 s on three of four seeds, where `OverrunShardTest` asks for 1,250.

**Test.** `OverrunShardTest.aLeaderThatFreezesSoonAfterwardsIsLeftInTime`. Three of its four seeds fail without the fix.

**Cost.** None known. A leader that freezes before its reported queue has had time to pass is still left up to 4 s late, and calls can time out meanwhile.
