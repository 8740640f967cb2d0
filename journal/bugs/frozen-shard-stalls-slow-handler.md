# A silent shard kept a slow handler from the other shards' items

**Found by** a model-run test of [the fix for slow handlers](slow-handler-starved-parts.md). It was new in 0.11.0.

**How it showed.** A handler with a backlog took 1.25 s for a call. When one of two shards was frozen, it got nothing for up to 10 s.

**Cause.** A range whose page is read again kept its turn for 5 s, so that one with late answers would not starve. That was paid twice: for the next batch's ranges, and then for all the others.

**Fix.** It keeps its turn for 0.5 s and twice what its last such answer took, and still for 5 s at most. A range whose answers turn late loses one turn, and is waited for from then on.

| Option | Why not (reasoned, not measured) |
|---|---|
| A short fixed wait | A range with later answers is stale at each of its turns, and starves. On a narrow link all 16 would be read again for each call |
| The long wait only after a lost turn | Every second turn is lost, with the same reads |

**Result.** The longest pause was 1.1 s, in three runs.

**Cost.** When answers first turn late, all stale pages are read again once. A shard that goes silent again before its ranges have had one prompt answer is waited for as long as before.

**Test.** `FrozenShardStallsSlowHandler`, and `ReadAheadTest.aSilentShardHoldsUpTheOthersRangesOnlyBriefly`.
`aRangeWhoseAnswersComeLateKeepsItsTurn` wanted a wait of 3 s for a range's first late answer, which nobody can tell from silence, and so demanded this bug.
`aRangeWhoseAnswersComeLateLosesOneTurnAtMost` replaces it, and checks the range's share at five delays of up to 4.5 s.
