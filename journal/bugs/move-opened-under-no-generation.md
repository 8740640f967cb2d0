# A move of partitions never opened

**Found by** the last sweep of seeds for 0.11.1: `./leasehold sim --trace 10704659171 --expiry`. The code is that of 0.11.0. It was not shown on separate processes.

**How it showed.** The lease group's replicas crashed while a partition opened a move. The change of shape never ended. Nothing was lost.

**Cause.** The source names its coordinator's generation, which it takes from the lease group's replica on its server. That says 0 until it has read its log. The target refuses another generation as busy, and a refused call is repeated as it was.

**Fix.** While it opens a move, the source replaces its call when that generation changes. The nonce stays, so the two count as one. Waiting while the generation is 0 was not chosen, since a coordinator has 0 until it has chosen one.

**Cost.** None.

**Test.** `SimulationTest.aMoveEndsThoughItsSourceOpenedItBeforeKnowingItsGeneration` runs that seed, which fails without the fix. A change to the simulation's random numbers would leave it guarding nothing.
