# A standby that had reconnected counted twice

Found by a model-run test of PostgreSQL. In `ReconnectedStandbyCountsTwice` a standby lost its connection with no word to the primary, and made a new one. The store stopped for 59 s.

**Cause.** The primary lists the lost connection until `wal_sender_timeout`. From there it [looks like a second standby of that name](senders-miscounted.md).

**Fix.** The standby can tell. A process notes which of the standby's processes is at the other end of each connection. If the same running standby later shows another, that connection is dead for certain, and is not counted.
The primary's `flush_lsn` would have served only a privileged user.

**What is left.** A process that starts in that minute has no note. It now waits instead of failing. The wait also remains if the standby is not asked, has restarted, or cannot be told from another replica. A restarted one could be another server behind the same address.

**Cost.** None.

**Test.** `StandbysTest.aStandbysLostConnectionIsNotASecondStandby` timed out without the fix. `StandbyRulesTest.aNamesakeIsExcusedOnlyIfTheStandbyHasLeftItsFormerConnection` keeps true namesakes out.

**Still open.** In `StartWaitsForLostConnection` a gateway that starts beside the lost connection does not serve for 20 s, and does once that has ended. No fix was built, since counting the two as one would let a true namesake in.
