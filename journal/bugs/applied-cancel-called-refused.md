# A cancel that took effect was called refused

**Found by** a model-run test of the core, in 0.9.1: `AppliedCancelIsCalledRefused`.

**How it showed.** `timers().cancel` ended as unknown, and landed. `outcomeOf` said `REFUSED`, so the caller thought that the timer would still run.

**Cause.** A change of a timer alone travels as a refused write with an intent, which leaves the value and its history alone. Its receipt stored that outcome.

**Fix.** The owner stores `APPLIED` for it. No other refused write has intents.
`cancel` also took no id, so the retry that the exception asks for could not be made, and a plain repeat could remove a timer that had been set since. It now takes one.

**Cost.** None, and no message or format changes. A cancel that an owner of 0.9.1 committed still reads as refused.

**Test.** `ReceiptOutcomesTest.aCancelWhoseAnswerWasLostIsAppliedOnce`.
