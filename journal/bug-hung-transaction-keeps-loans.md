# A hung transaction keeps its loans

**Open.** Found by a model-run test of the fixes to the engine. Another process could not write its own key for the transaction's timeout of 30 s, against 0.12 s in 0.7.0.

**Cause.** `Loans` goes on extending for a large transaction that has been logged as hung. A bound of 4 s was tried, and failed slow but sound ones.

**A way, not tried.** Stop extending once the function, not the encoding, has run too long.

**Test.** The program `HungTransactionKeepsLoans`, which is expected to fail.
