# Two slow transactions voided each other, and one failed as hung

A model-run test of the fix for [a hung transaction's loans](hung-transaction-keeps-loans.md) found it, with `TwoSlowTradesVoidEachOther`. Of two transfers that took 6 s each, one ended with "does not return". No release had it.

## Cause

The lender took its key back from a run of over 4 s if anything waited for it, and the second transaction's request for a loan did. The void commit then turned away the second, whose run had begun.
Its next copy found that run left behind on the side thread, and was failed like a retry.

## Fix

- Neither a transaction nor a request for a loan ends a slow run's loan. Only a call on that key alone does.
- A copy that is not marked as a retry waits for its request's earlier run, while others pass it. A write can still void a run, so the first rule is not enough.

Queueing a transaction without loans behind any run on its own key was weighed and not built. Two that run on different keys and borrow the same one would still void each other.

## Cost

Part of the earlier bug is open again: a large transaction that never returns keeps its borrowed keys from other transactions until its timeout, as `HungTransactionBlocksOthers` shows. Nothing tells it from one that is slow.

## Tests

`SlowCodeTest.twoSlowOnesDoNotVoidEachOther` and `aWriteThatVoidsOneSlowRunFailsNoTransaction` failed before. `SideThreadTest.aCopyThatIsNoRetryWaitsForItsSlowRunAndHoldsUpNoOther` has the second rule.

## Closing that part

Nothing tells a hung run from a slow one, so the lender no longer tries. Any waiting write or loan ends a loan whose run has lasted 4 s. The key then gives the next run twice as long against other transactions, so slow ones finish in the end.
That alone would void the first of two transfers on the same keys for nothing, so a transaction no longer asks for a loan that the run on its own key has.

`HungTransactionBlocksOthers` then had its wallet back after 4.8, 5.0 and 5.0 s, and was deleted. The tests are `SlowCodeTest.norFromAnotherTransaction` and `twoSlowOnesAtTwoMembersBothCommitInTheEnd`.
