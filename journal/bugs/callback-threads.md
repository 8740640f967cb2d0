# The callbacks' threads grew without bound, stalled, or stopped for good

**Found by** model-run tests of the library under stress, and of its guards.

| Program | How it showed | Cause | Fix |
|---|---|---|---|
| `CallbackChainEatsThreads` | Sixteen paging jobs made 1,500 threads | A callback on a helper thread got a helper of its own | There are 128 helpers at most. A completion that gets none waits in the queue |
| `AllOfBlocksCallbacks` (X37) | 600 callbacks waited for `allOf` futures, which ended long after their deadlines | Relief began after a timeout, and took the oldest completions, which only waited too | It begins after 0.4 s with one thread, which takes the newest |
| `IdleCyclesStopCallbackPool` | On JDK 17.0.15 the pool ran nothing after 32,768 threads had idled out | JDK-8351933 | The workers get a new `ForkJoinPool` after 1,000 threads. The queue is our own, so nothing is left in the old one |
| `EngineThreadLost` | A member that could not start a thread for two seconds never had an engine again | The standby died in the one attempt to replace the engine's thread | It tries until it can |

Other designs that we weighed:

- **A pool of plain threads** has no such bug of the JDK's. But only a fork-join pool hears that a thread waits in any `CompletableFuture`, and adds one at once.
- **Putting a callback's own completions first** would need no helpers. A chain of pages would then keep every other future waiting.
- **Running queued completions inside a waiting thread** needs no more threads. Its stack grows with each, and the outer callback cannot go on until the inner has.

What is left: over a thousand callbacks that each wait for a combined future, queued so that both ends of the queue wait for its middle, can still take every thread. The library cannot tell a
completion that only ends a wait from one that runs a callback.

**Test.** `CallbackPoolTest`'s cases of the chain, of more callbacks than threads and of the new pool, and `DirectCallbacksTest.theEngineGetsItsNewThread…`.
