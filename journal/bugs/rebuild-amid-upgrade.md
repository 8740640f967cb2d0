# A rebuild amid a rolling upgrade admitted nobody

**Found by** a model-run test of the servers, on 0.11.0.

**How it showed.** One of three rebuilt coordinators still ran 0.10.0, and a newer one led first. The directory never began, and no member was admitted until the third was upgraded.

**Cause and fix.** Those of [a new shard of mixed releases](mixed-new-shard.md), here in the lease group, whose registrar needs the level of 0.8. It took no further change.

**Test.** `RebuildAmidUpgradeAdmitsNobody`.
