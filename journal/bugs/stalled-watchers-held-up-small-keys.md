# Stalled watchers of a large key held up the small keys of its table

**Found by** a model-run test of HTTP's fixes (`StalledWatchersHoldUpOtherKeys`). An event of 20 bytes waited over 20 s, where 0.12.0 took under one.

**Cause.** The fix of `WatchersFillHeap` had each event reserve what its table's values were likely to cost, in one queue.

**Fix.** The event has its value, so a walk of at most 2,048 steps first shows whether that is small. A small one reserves nothing.

**Cost.** That walk, only in a table that has had large values of late.

**Test.** `FormsTest.aSmallValueAmongLargeOnesNeedsNoRoom`, which needs the new method to compile. A case with real sockets passed without the fix too, and was dropped, so only the program shows the whole.
