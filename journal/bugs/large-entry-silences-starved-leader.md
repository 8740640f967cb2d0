# A large entry silences a leader that is short of CPU

**Found by** CI: `ReplicaGroupTest.aBurstOfEntriesAndAHugeOneAreAppliedInOrder` failed once, by an election, at a load average of about 100. This bug is open.

The same burst was repeated with all three replicas on two cores, beside 16 busy loops, on a machine that was full anyway.

| Burst | Leader lost |
|---|---|
| With its entry of 20 MiB | 33 of 37 |
| With only small entries | 2 of 23 |
| With that entry, on four cores with no busy loops | 0 of 4 |

**Cause.** The first guess was a pause of the whole JVM. But the first failure came while a sleeping thread was never over 19 ms late: a follower stood for election, and the other agreed.
The leader's Raft thread copies an entry for its checksum, and several times for each follower. It also sends the heartbeats. The burst took 35 to 63 ms of its CPU, and 228 ms in a new JVM.
With a tenth of a core that can pass the 600 ms after which followers elect another. The writes that were under way then fail, as at any election.

So the test shows a real limit of the product, and is unchanged. It can fail again on a machine that is this full.

| Considered, not built | Why not |
|---|---|
| Fewer copies | It only moves the limit, and most are JRaft's |
| Heartbeats on a thread of their own | JRaft takes a follower's lock for both. And a leader that can send nothing else would stay, as in [an earlier attempt](large-writes-cost-election.md) |
| A longer election timeout in the test | It would no longer show that a burst costs no election |

**Test.** `LargeRoundTest.itSendsNoHeartbeatWhileItCopiesTheEntryForAFollower` holds that thread where it fetches the entry, and expects the election.

Before 0.12.0 the test failed again, in 3 of 13 runs on four cores that ran six to ten other JVMs.
