# A full heap could leave a member with replaced servers' addresses

**Found by** seed 411 of the simulation, once 0.10.0's changes had given it another course. The code is 0.9.1's too.

**How it showed.** An allocation failed while a member took over the coordinator's new addresses. When the last of the first three servers was replaced, the member lost its lease, and probed those three for good.

**Cause.** `Replicas.isBound` noted that it had the book's entry before it had copied the addresses, and so never tried again.

**Fix.** It notes that last. That costs nothing.

**Test.** `SimulationTest.everyPromiseHoldsInTheFirstSeeds` and `noOutcomeLiesWhereverATurnThrows` failed at that seed. No named scenario has it, and a later build's seed 411 may take another course.
