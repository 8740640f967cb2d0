# `replace` was done while a partition's other new replicas caught up

**Found by** a run of the tests on a busy machine. `GrowCommandTest.aNewCoordinatorThatDiedHalfWayCanBeReplaced` failed twice in a row: `status` showed two replicas of the directory as catching up just after `Done`.

**Cause.** That `replace` also finishes the partition's growth, but waited only for the one server that it names.

**Fix.** It waits for every replica that the live group lacked when it began. There is no cost.

**Test.** That one, which shows it only on a busy machine. No test holds those replicas back.
