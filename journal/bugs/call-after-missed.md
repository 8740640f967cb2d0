# A handler's call began after `missed`, though its parts had gone to others

**Found by** a model's reading of [the hand-over from a hung handler](hung-handler-keeps-parts.md).

**How it showed.** A handler stayed in `missed` until others had taken its parts. It was then called with up to 500 items, which could be older than those that the others had handled meanwhile.

**Cause.** The handler's thread asked its worker between two calls of `handle` whether it may go on, but not between `missed` and `handle`.

**Fix.** `missed` is a call like any other, which finishes no item. So it also ends a hang, and the next call has its own time. It does not reset the pause after a failure, or a handler that throws would scan ten times a second.

**Cost.** One exchange between two threads for each gap. If a part is asked for or the subscription closes during `missed`, the batch's gaps are told again.

**Test.** `HandlerThreadTest`, and in `WorkerTest`, `thePauseGrowsThoughMissedReturnsBeforeEachFailure`. `handlersThatAllCatchUpSlowlyGetEachItemOnceAndInOrder` shows that two slow handlers do not pass a gap to and fro.
