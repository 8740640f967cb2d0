# A clean close repeated a feed's items

**Found by** a model-run test of feeds and timers, in 0.9.1: `CloseRepeatsItems`.

**How it showed.** A member with 16 subscriptions of one consumer, and a timeout of 250 ms, repeated 100 to 200 items at each clean restart.

**Cause.** Each worker saves its cursors by a compare-and-set of the consumer's one key. A loser paused for up to 200 ms, and `close` gave all of them two timeouts together.

**Fix.** A leaving worker that holds parts tries again at once. `close` gives each such try the 5 s that a feed's own calls have, or the timeout if that is longer, so a slow store cannot bring the bug back. A lost race means that another worker has saved, so 16 need at most 16 rounds.
After 64 lost races a worker pauses as before, which bounds the close. A member now also interrupts all late handlers before it waits for any save.

One write for all of a member's workers was not built. It would not help processes that stop together.

**Cost.** A close can take longer than two timeouts while the store answers and workers race. If the store is silent it takes up to 5 s longer.

**Test.** `WorkerTest.workersThatLeaveTogetherSaveTheirCursorsWithNoPause`. Only the program covers the wait in `close`.
