# A retry ran twice while an upgraded shard indexed its receipts

**Found by** a model's reading, when [receipts were first indexed by name](../calls/receipts.md#a-name-runs-once). It was kept as a known limit.

**Cause.** A snapshot of 0.4.0 or earlier has no index, and a replica builds it in the background. Meanwhile a look-up found a receipt only by its exact time, and called a retry with a rounded time new.

**Fix.** Until the index is whole, a leader answers "busy" to a look-up of a name that it does not find. So that this stays rare, a replica that is indexing is not ready, and calls itself catching up.
A rolling upgrade therefore waits for it, and no leader hands over to it.

| Other ways | Why not |
|---|---|
| Only answer "busy" | Refusals narrow a member's window to the shard, so they slow its other calls too. |
| Index before the replica starts | The storage is written in the role's turns, and a copied snapshot arrives while it runs. |

**What cannot be fixed.** A leader or an owner that still runs 0.4.0 compares exact times only. It promised no more, and no newer process takes part in its decision.

**Cost.** From 0.4.0 or earlier, each shard's server is ready later, by about 5 s for a million receipts (from the 100,000 that were measured). If one must lead before then, as after a whole restart, writes under new request ids wait or time out, and `status` fails.

**Test.** `NameIndexTest.noNameIsCalledNewUntilTheIndexHasBeenBuilt`, in which the retry was called new without the fix, and `ReplicaGroupTest.aFollowerWhoseRoleIsPreparingSaysThatItIsCatchingUp`.
