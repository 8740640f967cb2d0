# A lender fenced keys that nobody wanted, and a slow store then failed calls

`SlowStoreTest.aStoreThatSuddenlyTakesMostOfTheTimeoutFailsAFewCallsAtFirst` passed on its one seed, and failed once the two-round commit
was deleted. That change only moved the order of events: without it, the case failed on 16 of the seeds 1 to 30.

**Cause.** A lender took a key back after 1 s, plus twice the store's slowest recent answer. When the store suddenly takes 2.5 s, no slow answer has
been heard yet, so every lent key was fenced, whether or not a call waited for it. The claim takes 2.5 s too, and a call that arrives meanwhile cannot fit
it and its own commit into 3 s.

**Fix.** The lender knows whether any call has asked for the key. If none has, the loan may last 3 s, as long as a dead owner keeps its keys, and the lender
sleeps until then instead of looking every 20 ms. A call that arrives later brings the old limit back at once.

| Seeds 1 to 30 | Seeds that fail | Failed calls in the first 9 s, of 2,250 |
|---|---|---|
| Before | 16 | 40 to 66 |
| A first form, which went by whether the queue was empty | 0 | 16 to 37 |

The test now runs eight seeds, with the same limits. Keys that are wanted are still fenced by a guess at the store's pace. The fact that would replace it is the
borrower's word that its commit is still out.
