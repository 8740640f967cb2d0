# A coordinator that was rebuilt in mid-roll locked out an old member

**Found by** a model-run test of the roll (`RebuildInRollLocksOutOldMember`). An old member was paused for some seconds during the rebuild, and was refused for good afterwards.

**Cause.** A rebuilt coordinator has admitted nobody, so it counted as a new cluster and raised [the level](../network/cluster-level.md) with its first member.

**Fix.** A request from a member of an earlier coordinator shows that the cluster is not new. The coordinator then waits its minute, unless that member tells it the level.

**Cost.** In one simulated run (`sim --trace 74 --feed --timers --stop`), a member was admitted at the old level in a cluster that had had the new one. That was not traced, and a rebuild is the likely cause. The reverse case is open: with no member running, a rebuild forgets the level (`RebuildLetsOldMemberBackIn`). Keeping the level in the store as well would mend both, and has not been tried.

**Test.** `LevelRiseTest.aCoordinatorThatIsRebuiltAmidAnUpgradeWaitsTheMinute`, which fails without the fix.
