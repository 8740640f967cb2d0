# A move that went on under a new leader brought erased timers back

**Found by** a model's reading of the new moves, before they were released. It needs a key with over 64 timers that is erased during a copy or just before it, and a change of the source's leader.

**Cause.** A new leader goes on from a logged mark, and sends the changes that its own `Trail` has heard of since. That assumes that all replicas make each change in the same round.
`TimerSweep` does not: each replica deletes an erased key's timers at its own pace, between the log's steps. The target is never told that they are hidden, so any that it keeps are live, and would run.

- The leader had sent the timers and swept slowly. Its follower swept early, in a round that the mark then passed. When the follower took over, nobody sent the deletions.
- A new leader that was still sweeping read the hidden timers and sent them. The leader after it had swept before the mark.

**Fix.** The mark does not pass a round at whose end the leader is still sweeping a key that moves, and a leader goes on with a copy only once its own sweep has ended. The seal waited for that already.

| Option | Verdict |
|---|---|
| Start the copy again after any such erasure | A move of hours would lose its progress to a common call |
| Send the erasure to the target, which sweeps for itself | It changes what a move logs |

**Cost.** A change of leader during a long sweep repeats more of the copy.

**Test.** The two `erasedTimersStayGone…` tests of `LongMoveTest`. Both failed before the fix.
