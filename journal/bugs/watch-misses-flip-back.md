# A watch never came to the newest state after a timed-out stage

**Found by** a model-run test of the fixes to watches, with `WatchMissesFlipBack`. A callback showed 0, the key went back to 1, and no wait gave that. No release had this.

**Cause.** Once a stage's `get` had timed out, the watch took the caller not to have got the state, though the stage's callback ran. So the return to the earlier state was no news.

**Fix.** The watch cannot know which of the two the caller has, so the next wait gets the present state in any case. That may repeat a state, which is the lesser fault.

**Test.** `WatchedStatesTest`, whose first case failed before the fix.

A second test found the same after `orTimeout` or `cancel` of a stage whose callback was still running (`WatchMissesFlipBackAfterOrTimeout`). That now counts in the same way, if the state had come by then.
A stage that is given up before it has cannot have run, so no state is repeated. `WatchedStatesTest` has both cases.
