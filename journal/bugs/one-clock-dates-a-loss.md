# One coordinator's clock cut off later history

**Found by** a model-run test of the servers, in `CoordinatorClockCutsLaterHistory`. The leading coordinator's clock was 30 days ahead during a `trust-disk`. After it was corrected, `history().at` refused every time for that shard's keys.

**Cause.** The leader dated the loss by its own clock, and that date never falls.

**Fix.** It goes by the group's clock, as expiry does, and waits until it has heard another replica's. If two differ, versions pass the later and histories begin at the earlier, or at the shard's own time.

**Limit.** A shard that was dated so by 0.10.0 stays so until its history is turned off and on. So does one whose only coordinator, or most of them, were ahead.

**Test.** `FactsCopyTest.theLeadersClockAloneDoesNotDateALoss` failed without the fix.
