# The new checks of times stopped the engine, and refused correct classes

**Found by** a model-run test of the fixes to the codec. No release had these.

| Program | How it showed | Cause | Fix |
|---|---|---|---|
| `ShownTimeStopsEngine` | Six classes had a getter that shows the present. A transaction on them timed out, and the member stopped being live | [`Restamps`](setter-stamps-time.md) waited for the next second, once for each codec, on the engine's thread | It waits only a millisecond |
| `LazyGetterRefusedAtTick` | 6 of 9,271 deposits were refused as restamping | A decoding whose getters had run was compared with one whose getters had not | The second is encoded too |
| `CachedEndIsCalledUnstored` | Every write was refused for a time that a getter works out and keeps | The same mistake in `UnstoredTimes` | The same |

Waiting only if a kept field holds the present was not built. Classes that work a time out from an id would still wait, and their waits would still add up.

**Cost.** A stamp in whole seconds is not noticed, as in 0.7.1. `SetterThatStampsSeconds` shows it, and replaces the two cases of whole seconds in `RestampsTest`.

**Tests.** `RestampsTest.aWriteDoesNotWaitForTheNextSecond` and `aFieldThatAGetterFillsIsNoStamp`, and `UnstoredTimesTest.aTimeThatAGetterWorksOutAndKeepsPasses`. Each failed before.
