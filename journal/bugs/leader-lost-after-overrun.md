# Calls failed when a leader froze soon after an overrun

**Found by** a model-run reading of [the fix of overruns](overrun-shard.md), and shown in simulation. It was never released.

**How it showed.** A burst had been worked off, and the fleet was idle. The leader froze, and up to half of the members' next calls timed out, though a successor served within about a second. No lease is at stake, since the lease group never counts as overrun.

**Cause.** A long queue was remembered for over 30 s unless a prompt answer followed, and meanwhile the group was probed only every 4 s.

**Fix.** A member that has no request out forgets the queue once that has had time to pass.

**What failed.** Probing all replicas each second, and probing only those followers that owe no answer. Both brought the collapse back: 176 to 693 reads in 10 s on three of four seeds, where `OverrunShardTest` asks for 1,250.

**Test.** `OverrunShardTest.aLeaderThatFreezesSoonAfterwardsIsLeftInTime`. Three of its four seeds fail without the fix.

**Cost.** None known. A leader that freezes before its reported queue has had time to pass is still left up to 4 s late, and calls can time out meanwhile.

**The open case** is `OverrunShardTest.aLeaderThatFreezesDuringTheOverrun`. On the first of its four seeds, eight members reach the successor only after 3.4 s or more, while one that took no part in the overrun loses no call.
A first draft counted all timeouts after the freeze, and showed nothing: with every replica on the slow core, a burst of 2 to 4 s fails calls for up to 14 s afterwards with no freeze too.
