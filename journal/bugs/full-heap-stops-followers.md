# After a moment of full heap, watches and consumers stopped for good

**Found by** a model-run test of other testers' leads (`FullHeapStopsFollowersForGood`). One thread of the service filled the heap and let go. The member recovered and said that it was live, but some listeners, consumers and rankings never moved again.

**Cause.** Each was a chain in which one step starts the next. An `OutOfMemoryError` inside a future, an executor or a log call broke the chain, and was thrown to nobody. A consumer's batch that threw midway could also leave pages counted, which the next batch's end would have passed over unread.

**Fix.** Catching is not enough, since a step can be lost inside the JDK. So the state says what is due, and something looks at it:

- A listener's round can be handed to its executor any number of times, and runs once. Every 2 s the lease keeper looks for rounds that have a state and that the executor has not taken, and a spare thread hands them over.
  At first it also repeated those that only waited in the executor. A model-run test of this fix showed that the copies filled a bounded queue, and ended the listeners (`BusyExecutorEndsListeners`). A task that the service's own executor takes and then loses is therefore not repeated, which is a known issue. One more copy after a minute might mend it, and was not tried.
- A handler's thread leaves its batch's ending in a field, which the worker's next tick reads. Both threads are started again if they have died. Each batch counts its pages anew.
- A callback that has left the queue runs even if its bookkeeping cannot be allocated. By reading, that was the asynchronous call that never ended.

Rankings had the cause of `MirrorEndsAtHandlersError`.

**Cost.** One look at each listener every 2 s. A handler waits at most one call's patience for the worker between two calls, and then gets the rest of its batch again.

**Tests.** `LostStepsTest`, which fails without the fix, and `HandlerThreadTest`, which needs the new tick to compile. The program is the only test with a heap that is really full.
