# Legal transactions shared a commit that no message could hold

A model-run stress test found it, with `CommitOutgrowsMessage`. 1,400 transactions, each on 64 keys with names of 1,024 bytes, shared a commit of 80 MB. The engine threw, and the member lost its lease.

## Cause

A batch is full at 4 MiB, but counted only values, ledgers and results.

## Fix

It also counts each borrowed key's name and fixed fields, and the receipt that a caller's id leaves on each. Names are counted in characters, which take three bytes at most, so a full batch
is under 12 MiB before its last transaction, and that brings 16 MiB at most.

## Cost

Transactions on very many keys share fewer commits.

## Test

`TransactionSizeTest.thoseWithLongKeysFillACommitBeforeItOutgrowsAMessage`, which failed before.
