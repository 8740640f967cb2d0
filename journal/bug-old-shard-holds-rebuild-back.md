# In an upgrade, a shard of 0.7.0 holds rebuilt coordinators back

**Open, and no fix was tried.** A model-run test of the fixes to the coordinators found it, with `OldShardHoldsRebuildBack`, in 2 runs of 2. Its control passes. The cause is from reading the code.

**How it showed.** One shard's server runs 0.7.0 and another's 0.7.1. The coordinators are lost, and the upgraded server restarts. Rebuilt on one old address and two new ones, they refuse to begin, also after a second rebuild.
Restarting the upgraded server with the rebuilt file, and then the coordinators, ends it.

**Cause.** [The stricter check for rivals](bug-retired-pair-begins-again.md) brought it. `RivalCoordinator` distrusts an old shard's line, but the upgraded shard takes the new generation from that line and repeats it, and is believed.
That fix stays, since it ends stale reads.

**A way.** Have a shard raise the generation only on a coordinator's own word.
