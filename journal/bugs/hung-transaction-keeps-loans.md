# A hung transaction kept its loans

A model-run test of the fixes to the engine found it, with `HungTransactionKeepsLoans`. Another process could not write its own key for the transaction's timeout of 30 s. No release had it.

## Cause

`Loans` went on extending for a large transaction that had been logged as hung.

## Fix

`ExtendLoan` says whether the run has been left behind as hung. The lender then honours it only while nothing but reads [and transactions](slow-transactions-void-each-other.md) waits for the key. So a write waits about 5 s at most, and a run that is only slow is void only if a write needs its key.

The first version still voided a slow run that nobody else disturbed. Its caller sends a copy each second, and that asked for the same loan. A copy of the request that is computing now queues without loans.

| Option | Why not |
|---|---|
| Stop extending after 4 s | Tried earlier. It failed slow but sound transactions with no rival |
| Time the function apart from the codecs | A slow function is as legal as a slow codec. Not built |

## Cost

A transaction that runs for over 5 s cannot commit while others keep writing a key that it has borrowed. In 0.7.0 that limit was 1 s, with or without such writes.
The key on which it runs stays held until its deadline, as for a command.

## Tests

`SlowCodeTest.aTransactionThatHangsKeepsNoLoanFromAWrite` failed before. `oneThatIsOnlySlowLosesNoLoanToReads` failed with the first version.
