# Waits for `getAll`, `putAll` and watches could hang

**Found by** model-run tests of the library under stress.

| Program | How it showed | Cause | Fix |
|---|---|---|---|
| `GetAllJoinHangs` | Four callbacks on an executor of four threads joined a `getAll`, for ever | Only a single call's future let its waiter take the answer | `Errands` holds the steps of a `getAll`, a `putAll` or a watch's wait. The executor or a waiter runs each, whichever comes first |
| `PutAllOnCommonPoolHangs` | Blocking `putAll`s on the common pool never ended | The pause after a refused round ended on that pool | It ends on the JDK's timer thread |
| `JoinOfEarlierFutureStopsMember` | A lambda joined a future that was made before it, and held the engine for a timeout | Only futures that were made inside a lambda were guarded | Any wait that would block inside one throws |

A lambda may still join an earlier future that is done. Refusing that too would be more even, but `price.thenCompose(p -> update(key, gold -> gold - price.join()))` is right, and works in 0.6.0.
A wait inside a lambda for a future of the JDK's own, such as an `allOf`, cannot be seen.

A lead about the same guard was right by reading: `UserCode`'s flag did not nest, so a lambda that ran a second member's turn lost it. It now restores the flag. No test shows that.

**Test.** `CallersThreadsTest`: `soCanThoseOfGetAllPutAllAndAWatch`, `aPutAllThatMustPause…` and `aLambdaMayUseAnEarlierFuture…`.

A model-run test of the core found that `nextAsync().get(0, MILLISECONDS)` missed states that had arrived (`PolledWatchMissesStates`). It had the first row's cause, and the watch's part of that test covers it.
