# A call that could not be compared heard the first one's refusal

**Found by** a model's reading of the code, and by `FactoryHidesReusedId`: an order of 1 gold heard "not enough gold".

**Cause.** Only an applied first request had an answer for "cannot tell". A refusal, a failure or a `false` was replayed as to a retry.

**Fix.** It is an `UpdateFailedException` that says so. `UnverifiedRetryException` lost, since programs take that for a success.

**Cost.** A true retry that cannot be compared loses its refusal's code, as it would lose a result.

**Test.** `RetryTest.aCallThatCannotBeComparedIsNotGivenTheFirstOnesRefusal` failed without the fix.
