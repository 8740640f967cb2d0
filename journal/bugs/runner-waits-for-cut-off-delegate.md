# A runner waited for a member that had lost the store

**Found by** holding a model-run record of [cuts from the store](late-hand-over-under-load.md) against the promise that timers pass on in about 3 s. Its checker had no such rule. With one, 6 timers of a run on PostgreSQL and 14 on the bundled store were over a second later than that.

**How it showed.** A runner that lacked a timer's command asked the cut-off member to run it, and waited 3 s. That recurred for as long as the cut lasted. The simulation showed this; the recorded timers were not traced one by one.

**Cause.** A delegate answered only when its run had ended.

**Fix.** `DelegatedRuns` answers as soon as the key's shard is lost, and the runner tries again, at any able member. The run goes on, once, in case no other has the command.

**Test.** `UnfitMemberTest.aRunnerThatLacksTheCommandWaitsForNoMemberWithNoStore`, in which 10 to 26 of 80 timers are late without the fix.
On PostgreSQL 3 timers were then late in 12 cuts, and no other rule was broken. A run that shared its cores with a build and 600 seeds had 13, and late items and writes too.

**Cost.** A timer and an entry in a set for each delegated run.

## The timers that were still late

Those 3 were due in a cut's first 0.2 s, and ran after 3.9 to 5.2 s. In the simulation such a run waits 2 s for its key to move, ends in doubt, and was postponed as one that has failed.
That pause also keeps a commit that is always given up after 2 s from holding its key without a break, so it could not simply go.

**Fix.** A first run that ends in doubt after 2 s, but before its timeout, gets one more try at once. The timer's token keeps it from taking effect twice.
That alone left 13 of 80 late: as the next write of its thread, the second try waited until the first one's 4 s were over. Second tries are now a thread of their own.

**Cost.** A commit that is always given up can hold its key for two tries before its first pause.

**Test.** `aTimerWhoseRunWaitedForItsKeyToLeaveAMemberWithNoStore`, which expected the failure. It was not run again on real processes.
