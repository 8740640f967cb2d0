# A silent shard keeps a slow handler from the other shards' items

**Found by** a model-run test of [the fix for slow handlers](slow-handler-starved-parts.md). **Open,** and new in 0.11.0.

**How it showed.** A handler with a backlog took 1.25 s for a call. When one of two shards was frozen, it got nothing for up to 10 s.

**Cause.** A range whose page is read again keeps its turn for 5 s, so that one with late answers does not starve. That is paid twice: for the next batch's ranges, and then for all the others.

**Tried, and undone.** In f03e8b26 a range kept its turn for 0.5 s and twice what its last such answer took, and still for 5 s at most. The longest pause was 1.1 s, in three runs.
But a shard that was only slow then [started a storm of rereads](slow-shard-starts-reread-storm.md), and [a second freeze](second-freeze-stalls-slow-handler.md) still cost 5.6 s.

| Other options | Why not (reasoned, not measured) |
|---|---|
| A short fixed wait | A range with later answers is stale at each of its turns, and starves. On a narrow link all 16 would be read again for each call |
| The long wait only after a lost turn | Every second turn is lost, with the same reads |

**The wrong guess.** `ReadAheadTest.aRangeWhoseAnswersComeLateKeepsItsTurn` wants a wait of 3 s for a range's first late answer, which a subscription cannot tell from silence.
That attempt took the test for wrong, and replaced it with one that allowed a lost turn, delayed only one range, had no shared queue and bounded no wait. The old test is back, unchanged.
A fix needs some other sign that a shard is silent than the age of one read.

**Test.** `FrozenShardStallsSlowHandler` and `ReadAheadTest.aSilentShardBesideAHealthyOne`, which are expected to fail.
