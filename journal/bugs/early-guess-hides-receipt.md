# `request` hid a receipt that it had found

**Found by** a model-run test of 5d77f32d, before its release: `EarlyGuessHidesReceipt`. The manual says to give the earliest time at which an order may have been made. With one beyond the retention, a paid order was `unknown`.

**Cause.** [`Finding`](late-retry-hears-namesake.md) drops a later request under an old id's name. That suits a program's exact id, but not an operator's guess.

**Fix.** The command shows the later request with its own time, as 0.9.1 does, and adds that nothing is known of an earlier one.

**Cost.** A script that has the exact id must compare it with the field `request`, as in 0.9.1.

**Test.** `CheckedAnswersTest.aRequestIsFoundByItsNameFromATimeBeyondTheRetention` failed without the fix.
