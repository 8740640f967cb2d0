# A move in the middle of a roll ended a shard's old replicas

**Found by** a model-run test of the fixes, before any release. `MoveInRollEndsOldReplicas` shows it. The target's leader logged a step that its two followers of 0.12.0 did not know, and they exited at each start.

**Cause.** A shard files an owed erasure only at level 0.13, but a move or a restore can bring one to a shard below that level. `ErasureFinisher` finished it there too.

**Fix.** It waits for its group's level, and keeps the record until then.

**Tests.** `OwedErasureInRollTest`.

**Cost.** None. A replica of 0.12.0 neither moves nor sweeps such a record, so one that leads a further move leaves it behind. That erasure is then finished only if its caller repeats it, as in 0.12.0.
