# The retry of a stalled put failed for good

[Seed 20044866](seeds-of-0.9.0.md) stalled an owner's thread for 7 s in a put. Its retry was failed as a function that "does not return", and that became its id's outcome.

That rule ends the retries of a request whose own function hangs. A put has none, so its retry now waits for the first run, as copies that are no retries do. If the table's codec really hangs, the retries time out and the id stays good.
A `compareAndSet` keeps the rule, since it runs the codec on what its caller expects.

`SideThreadTest.theRetryOfAStalledPutWaitsForIt` has the case.
