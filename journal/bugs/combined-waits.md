# Callbacks that waited for a combination of calls took every thread

**Found by** a model's reading of [the callbacks' pool](callback-threads.md) (J53). In `CombinedWaitsTakeEveryCallbackThread`, 5,000 callbacks wait for two reads whose completions are in the middle of their queue. None ended.

**Cause.** The pool was relieved only from the queue's two ends, and each reliever ran another callback that waited.

**Fix.** A call knows whether a stage has been derived from its future. If none has, it is only waited for or combined, as by `allOf`. Once the pool stands still, up to 16 further threads complete those calls, wherever they are in the queue.

**Test.** `CallersThreadsTest.thousandsOfCallbacksCanWaitForACombinationOfCallsThatEndInTheirMidst`, and the program.

**What is left.** A combination of derived stages still hangs: `CombinedStagesTakeEveryCallbackThread`. A future does not show which of its functions will wait, and `allOf` is static, so nothing leads from a waiting thread to its calls.
[A thread for each waiting callback](../calls/waiting-callbacks.md) ends the hang, but could be tens of thousands in the host's process.

**Cost.** One volatile write for each stage.
