# A hung handler kept its parts

**Found by** a model-run test, as `HungHandlerKeepsItsParts`.

**How it showed.** One of two instances had a handler that never returned. Its parts' changes reached nobody, and `problems()` was empty.

**Cause.** A part was handed over only once its handler had finished with it.

**Fix.** After 30 s, and four times its longest batch, the worker reports the hang and offers its parts. See [the design](../features/feed.md#a-handler-that-hangs).

**Test.** `WorkerTest.aHungHandlersPartsLeaveAfterHalfAMinuteAndComeBackIfItReturns` and `anItemThatHangsEveryHandlerStopsOnlyTwoAndItsPart`.
The test that a part stays with a handler for 600 s now first lets that handler finish a batch of 160 s. As it was, it demanded the bug.

**Cost.** A batch that is only that slow is handled twice, and may end after newer items of its keys. An item on which every handler hangs stops two subscriptions, not one.
