# A new leader's clock deleted keys, or kept them

**Found by** a model-run test of the fix to [expiry's clocks](../features/expiry-clock.md), with `OneFastMachineDeletesSessions` and `OneCoordinatorClockKeepsKeys`. One machine was a day ahead, and ran a coordinator and a member.
Once that coordinator was elected, the member deleted 100 sessions that had an hour to live. Keys that others wrote just after the election lived for a day.

**Cause.** A leader told its own time until two followers had answered it. After a leader's death only one follower is left, so that lasted. Two clocks of one machine then counted as two witnesses.

**Fix.** A leader of a group tells no time on its own clock alone.

| The leader knows | It tells |
|---|---|
| Three clocks or more | Their median. Replicas now show their time to each other, so a new leader still has the dead one's |
| Two that agree within a second | Its own |
| Two that differ | Both, as `TimeBetween`. A member that has had a majority's time keeps it. One that has not ends keys by the earlier, and counts lives from the later |
| Only its own | Nothing, and it admits no member until it has heard a second |

We first meant to tell the lower of two times, which needs no new message. That is safe for a fast machine, but a member on a slow one would write keys that are due already.
A median with the member's own clock fails too, since the member may share the wrong machine.

**Cost.** Six small messages a second among three coordinators, where there were two. A member that starts while one coordinator is down, another is wrong, and the two that run have restarted,
writes keys that live too long: two clocks that differ cannot say which is right.

**Test.** `ExpiryScenarioTest`'s three cases that lose the leader beside a wrong clock. The checker now knows both times of a dispute.
