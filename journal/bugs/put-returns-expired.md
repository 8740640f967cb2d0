# A put returned with its key already expired

Found by model-run tests of the core and of the clients, as `PutReturnsExpired` and `PutReturnsAlreadyExpired`. A put with 2 s to live waited 2.5 s for a dead owner's lease, and its value could never be read.

**Cause.** For a codec that keeps no unknown fields, the expiry time was fixed when the call was made.

**Fix.** Such a put runs at the owner as the other writes do, and its life counts from then. The time that its commit takes still counts.

**Cost.** An owner of 0.6.0, or one that has not opened the table, lacks the procedure. The put then runs at its caller as an `update` does, which takes two more round trips.

**Test.** `ExpiryScenarioTest.aLifeDoesNotRunWhileItsWriteWaitsForADeadOwner`. Without the fix the put's key was absent, and the other two kinds of write passed.
