# Expired values made a transaction too large

A model-run test of the client found it, with `ExpiredValuesFailTransaction`. A transaction on five expired keys of 4 MB failed for holding over 16 MiB, and that was the lasting outcome of its id.
It came with [the early check of that limit](oversize-transaction-jams.md).

## Cause

`Jobs.weigh` counted the stored bytes. The code would have seen those keys as absent.

## Fix

A value that is due weighs nothing. The commit of a transaction that fails for its size removes such values, as any other outcome's does, so it cannot carry bytes that were never weighed.

## Cost

Expired values are still loaded and lent, up to 256 MiB for one transaction. If that takes too long the call times out, and can be retried once a read or the sweep has removed them.

## Test

`TransactionSizeTest.valuesThatHaveExpiredMakeNoneTooLarge`, which failed before.
