# A slow handler starved half of its parts, and filled its link

**Found by** a model-run test of [the fix that reads old pages again](erased-items-were-read-ahead.md), which caused both. No release had them.

**How it showed.** With a backlog, two events to a write and calls of 1.1 s, 7 of 16 parts got no item in 33 calls.
A consumer at 5 ms an item read each byte 8 to 9 times. On a link of 40 Mbit/s its member's writes took 1.2 s at the median.

**Cause.** All ranges of a batch went to the back of the queue when it began. The first range's page filled a call, the batch was stopped for its age, and the second had lost its turn unserved, each time.
And after each slow call all 16 parts were read again, though the next batch holds two pages.

**Fix.** A range goes to the back when one of its pages has been handled, or has failed. Only as many stale pages are read again as the handler will reach in a second, by its last call, and at least a batch.
After a call of over a second, a range reads one page ahead. While a page that is read again is overdue, all stale ones are read, or a silent shard would cost 5 s for each pair of its ranges.

| Option | Why not (reasoned, not measured) |
|---|---|
| A range's turn ends with its first item | One that gets the last few items of each call all but starves |
| Always read only the next batch again | A fast handler with stale pages would wait 0.1 s for each call |
| A batch waits for all of its pages | The first could go stale while it waits for the second, again and again |

**Result,** in one run each. Every part had 1,000 or 1,500 events after 33 calls. The consumer read 32 MB for 16 MB. On the narrow link it read 35 MB for 13 MB, and the writes took 0.1 s at the median and 0.8 s at p99.

**Cost.** A slow handler's backlog is still read two to three times. A silent shard holds its other ranges up for 10 s, where it was 5 s. [That is open](frozen-shard-stalls-slow-handler.md).

**Test.** `ReadAheadTest`: `aSlowHandlerServesThePartsInTurn` and `onlyThePagesOfASlowHandlersNextCallAreReadAgain`. They take the place of the two programs that showed it, which need a machine that keeps pace.
