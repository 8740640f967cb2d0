# A refusal's reason was cut with no sign

**Found by** a model-run test of the core, in 0.9.1: `LongRefusalIsCut`.

**How it showed.** The caller got the first 2,000 characters of a reason, and `?` for one that the cut had split. `RefusedException` promises the same message.

**Cause.** `RefusalText` had a limit of its own, which no document named.

**Fix.** A reason is kept whole, under the limits of a result. Past those the write fails and says why. It changes nothing either way.

**Cost.** A long reason takes its full size in its receipt, as a result does.

**Test.** `ReceiptOutcomesTest.aLongReasonReachesTheCallerAndItsRetryWhole` and `aReasonThatIsLargerThanAResultFailsItsWrite`.
