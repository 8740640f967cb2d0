# A first call threw what only a retry should

**Found by** recorded runs, and reduced by model-run tests of the clients: `AppliedTransferSaysNotRun` and `HttpSaysNotRunOfAppliedCall`. The manual had been changed to allow it.

**How it showed.** A payment committed, its answer was lost, and its key was erased. The library sent it again, and the caller got `UnverifiedRetryException`. HTTP called that `not-run`.

**Cause.** An erased receipt says nothing of its request, and `Endings` took it for an earlier call's. A fenced commit leaves the same doubt as a lost answer, which would explain the case that took only 38 ms.

**Fix.** If one of the call's own copies may have run, it ends in `OutcomeUnknownException`. `AlreadyAppliedException` would be more use, but is untrue if the id was reused. The retry then gets `UnverifiedRetryException`, as any retry after an erasure does.

**Test.** `RetryIdentityTest.aFirstCallWhoseAnswerIsLostAndWhoseKeyIsErasedEndsAsUnknown`.

**Cost.** The caller needs one retry to learn that its id took effect.
