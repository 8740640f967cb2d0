# In an upgrade, a shard of 0.7.0 held rebuilt coordinators back

**Found by** a model-run test of the fixes to the coordinators, with the program `OldShardHoldsRebuildBack`, in 2 runs of 2.

**How it showed.** One shard's server runs 0.7.0 and another's 0.7.1. The coordinators are lost, and the upgraded server restarts. Rebuilt on one old address and two new ones, they refused to begin, mostly also after a second rebuild.

**Cause.** [The stricter check for rivals](retired-pair-begins-again.md) brought it. `RivalCoordinator` distrusts an old shard's line, which gives the former coordinators the new generation.
But the upgraded shard took that generation from the line, repeated it, and was believed.

**Fix.** A server raises the generation only from the answer of one of its coordinators.

**Cost.** A shard with a file from before a rebuild learns the generation at its next trade with them, within 5 s, and no longer from other shards.

**What is left.** A shard of 0.7.1 still repeats the line, so the hold remains while servers of both 0.7.0 and 0.7.1 run. To distrust 0.7.1 too would bring back the stale reads which that check ended.

As `OldFileHoldsEmptyCoordinators` shows, a shard that restarts with a file from before two `replace`s of coordinators, while those are down, names the former ones. If the present ones then come back empty, they wait for `rebuild-coordinator`, as their log says.
That stays. The shard could name the list in its [`last-replicas`](trust-disk-forgotten-majority.md), but it cannot tell whether that or its file is the newer. If it was down during the replacements
and has the new file, it would then vouch for the retired hosts, which trades a wait for stale reads.

**Test.** `RivalCoordinatorTest.aShardDoesNotRepeatTheGenerationThatAnOlderShardHasTakenUp`, which fails without the fix.
