# A statement timeout made an erasure stop all writes

Found by a model-run test of PostgreSQL. In `SlowEraseStopsWrites` a key with 200,000 receipts was erased under `statement_timeout = 1s`. Every later write of that member failed.

**Cause.** The timeout ended the batch, which was sent again for ever at the head of the queue.

**Fix.** The procedure catches the cancellation and erases again. PostgreSQL arms the timeout once for a statement, so the second try has none. That works behind a pooler, and for processes of earlier releases.
Erasing in parts before the commit would change receipts for an erasure that is then rejected. Lifting the timeout with `SET` does not work behind a pooler.

**Cost.** The first try's time is wasted, and an operator must cancel an erasure twice. A direct member's other writes still wait while it runs, as they do with no timeout.

**Test.** `TimeoutsTest.anErasureThatOutlastsTheStatementTimeoutEndsAndLetsOtherWritesThrough` timed out without the fix.

**Later, in 0.8.0.** In `LargeEraseHoldsOtherWrites` a key with 300,000 receipts took 4.2 s to erase, and a write to another key waited for all of it. When another member erased the key, the longest write took 81 ms. With two connections the lane of commits may use one, so erasures got a lane of their own. The erasure then took 3.8 s, and the longest write 19 ms. `TimeoutsTest.aLongErasureHoldsUpNoOtherCall` covers it.
