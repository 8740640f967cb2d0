# A second coordinator could be given a mark

Found by reading, after [a rule that relies on its having none](member-leases-from-retired-coordinator.md) had failed. Never released.

**Cause.** A call checked its coordinator first, and looked at the mark last. If that look was the first to reach retired hosts, it found no mark and wrote one, with no check. Members would then join those hosts.

**Fix.** The coordinator is checked again between the look and the claim of the mark. That makes no call unless the coordinator has changed.

**What is left.** A word from the real coordinator just between the look and the check still hides the other.

**Test.** `OneCoordinatorTest.aCoordinatorThatIsFirstReachedInTheMiddleOfACallGetsNoMark` failed without the fix.
