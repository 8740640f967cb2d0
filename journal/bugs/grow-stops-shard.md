# New servers joined the quorum before they were filled

**Found by** a model-run test of the servers, as `GrowStopsShard`. After a load of 400 MB, `grow` over a link of 500 Mbit/s stopped the shard's writes for 10 and 21 s.

**Cause.** JRaft takes a new replica once it lacks no more than `catchupMargin` entries (`Replicator.notifyOnCaughtUp` in 1.4.1). We left that at 1,000, and a shard's entry holds up to 1 MiB. So an empty server counted as filled at its first answer, and every commit then needed it.
`replace` did the same, but there it only left the group without a spare.

| Option | Verdict |
|---|---|
| A small fixed margin | Not built. A busy group on a long link always has more than that under way, so the change would never end |
| A margin in bytes alone | Not built, for the same reason at a high rate of writes |
| **The entries of the last 250 to 500 ms** | Chosen, as `CatchUpMargin`. A replica that has come so near takes entries faster than they come, so it needs no longer than that for the rest |

That alone was wrong. A model-run test of the fix found that `replace` never ended under 90 small writes a second if the new server's syncs took 400 ms or more, since its answers are always that far behind (`ReplaceNeverTakesSlowServer`).
So the margin is now also at least the last 4 MiB, up to 1,024 entries. `CatchUpMarginTest` has both sides.

JRaft reads the margin from its options again every 600 ms (`NodeImpl.onCaughtUp`), so `RaftSetup` only overrides the getter. The program's longest wait is now 346 ms.

**Cost.** `grow` and `replace` print `Done` later, when the copy is truly over. They do not end while a new server is slower than the group's writes. Each round of a leader takes one more uncontended lock and reading of the clock.

**Test.** `SlowDiskTest.newReplicasJoinNoQuorumUntilTheyHaveStoredTheLog` holds the three new replicas' logs still. Without the fix the next write hangs.
