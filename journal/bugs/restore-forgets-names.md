# A restore freed names whose receipts it had kept

Found by a model-run test of PostgreSQL. In `RestoreForgetsNames` a reward was paid again under its name, seconds into its 24 hours.

**Cause.** A receipt with the same name and another time was ignored if it was behind the horizon. `after_restore` brings the horizon up to the present.

**Fix.** Such a receipt is ignored only once its retention has passed as well, counted as the owner's ledger counts it.

**Cost.** None.

**Test.** `RestoreTest.aNameWhoseReceiptWasBackedUpStaysUsed`, which failed without the fix at its `outcomeOf`.
