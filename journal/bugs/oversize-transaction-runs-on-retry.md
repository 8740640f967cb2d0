# A transaction that had failed ran on its retry

A model-run test of the clients found it, with `FailedTransactionRunsOnRetry`. A transaction passed 16 MiB and threw `UpdateFailedException`. `outcomeOf` said `NOT_SO_FAR`, and once a key had shrunk, a retry charged the player.

## Cause

`Writer` answered "too large" without a commit, so there was no receipt.

## Fix

The failure commits like any other. If the keys' values fit in a commit, all keys take part. If they do not, only the lead does, and the loans go back unused.

One key is enough for a caller's name. A run that was applied left its receipt on every key, the lead too, and a later run needs the lead, where it finds the failure.
It is not enough for the library's id, whose receipt may be on any one key. Such a call ends as before: failed if it was the only copy, so that nobody can repeat it, and otherwise unknown.

## Cost

One commit for such a failure. No message or format has changed. The fix is in the member that runs the transaction. A failure that is on the lead alone does not keep its name from being used on the other keys.

## Tests

`OversizeTransactionTest.aRetryFailsTooThoughTheKeysHaveShrunk`, for values and for a result that pass the limit, run at the owner and at the caller. With the old code all four cases failed at `outcomeOf`.
