# Expired values made a commit outgrow a message

A model-run test of effects found it, with `ExpiredValuesOutgrowCommit`. With history, a transaction on 24 expired values of 3 MiB made the engine throw, and cost the member its lease.

## Cause

[A value that is due weighs nothing](expired-values-fail-transaction.md), but history keeps all of it as the value before the write.

## Fix

If a transaction's values pass 16 MiB together with those that are due, `DueValues` has each of those removed in a commit of its own, as a read would. The caller is told that the transaction has not started, and sends it again.
To count them against the limit was shorter, but refuses a sound transaction for good.

## Cost

Such a transaction takes a few more round trips, and its keys may be lent twice.

## Test

`OversizeTransactionTest.expiredValuesThatHistoryMustKeepDoNotOutgrowItsCommit`.
