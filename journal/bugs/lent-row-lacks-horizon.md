# A lent row could lack a restore's horizon

**Found by** a model-run reading of the code. It was shown on the ledger alone, and not on real processes.

**How it showed.** An owner whose clock was 45 s ahead loaded a row just after a restore of PostgreSQL. A borrower with a right clock then saw no need to look up a retry from before the restore, and so would have run it again.

**Cause.** `Ledger.underHorizon` left the horizon out once the owner's clock said that no fresh request could be under it. A borrower judges freshness by its own clock.

**Fix.** Every loaded row gets the horizon, as one without a ledger always did. No clock is asked. A wider margin would only have moved the fault.

**Cost.** A ledger is decoded and encoded once more at each load. For one retention after a restore of PostgreSQL, a write under a caller's name is looked up in the store first.

**Test.** `LedgerTest.aBorrowerLooksUpARetryFromBeforeARestoreWhateverTheLendersClockSays`.
