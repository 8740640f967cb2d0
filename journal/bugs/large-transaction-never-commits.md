# A transaction on large values never committed

A model-run test of the core found it, with `LargeTransactionNeverCommits`. Decoding and encoding four JSON values of 3.6 MB took over a second, and the transaction ran again and again for its whole minute.

## Cause

A lender takes its key back after a second, which voids the run. It cannot tell a slow run from a loan whose grant or end was lost.

## Fix

While code on 128 KiB or more is on the side thread, the borrower sends `ExtendLoan` every 200 ms for each loan of that age, and the lender's second starts anew. It stops at the call's deadline.
A large transaction that has borrowed its lead too now gets one run on the side thread. It used to stop the engine for that time.

| Option | Why not |
|---|---|
| Take no key back that nobody waits for | One reader would still starve the transaction |
| Stop after 4 s, when code is taken to hang | Tried first. On a busy machine the program's codec took longer, and two runs of three failed |
| A longer loan for a large value | A small key may be lent to a large transaction |

## Cost

A new message, at level 0.7.1; an older lender still takes its key back after a second. A key's writes can wait for such a transaction until its timeout, as they can for a command on a large value.
Large unregistered transactions that share a loan may run twice, once aside and once on the engine's thread.

## Test

`SlowTransactionTest`, registered and not, with keys at two members. Both failed before.
