# A request that never ran heard that it took effect

**Found by** model-run tests of deploys: `OtherRequestHearsAlreadyApplied` and `RetryAtOldInstanceIsNotCompared`. A deposit of 500 under the id of one of 5 threw `AlreadyAppliedException`. So did any call under an id whose key had been erased.

**Cause.** Digests of two forms cannot be compared, and "cannot tell" had no answer of its own.

**Fix.** The receipt keeps the argument, so the deposit is called reused. Where nothing can tell, the call throws `UnverifiedRetryException`. That is also what a retry at an old instance hears if the first try set a field which that instance lacks. See [the design and its cost](../calls/kept-arguments.md).

**Tests.** `RetryCheckTest.anAddedConstantHidesNoOtherRequest`, `RetryTest.anOldBuildComparesItsArgumentWithTheOneInTheStore`, and the cases of `RetryTest` that erase.
