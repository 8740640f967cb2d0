# A wide transaction borrowed five keys at a time, and never had them all

A model-run test of the operator's tools found it, with `WideTransactionTimesOut`. At 120 ms from the servers, a transaction on one value of 3.5 MB and 63 absent keys timed out.
It came with [the cap on loans](oversize-transaction-jams.md).

## Cause

The cap took every key to be as large as the lead. That made 13 rounds, and a transaction gives its keys back after 666 ms. It then began again with the same guess.

## Fix

The guess is used for the first round only. From then on the job goes by the mean of the loans that it has had, including those that it gave back. For a legal transaction that mean
allows more keys than it has seen, so the rounds at least double, and a second gathering asks for nearly all at once.

## Cost

An oversize transaction whose first keys are small asks for all the rest at once. Its call may end as unknown, with nothing changed.

## Tests

In `TransactionSizeTest`, `oneWhoseKeysTurnOutSmallAsksForTheRestAtOnce` failed before. `oneThatIsTooLargeBorrowsOnlyEnoughToShowThat` is the cap's own test, which it lacked.
