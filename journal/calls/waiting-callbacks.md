# Callbacks that wait for a future which a queued completion would end

Thousands of callbacks wait for a future of the user's own, and that depends on calls whose completions are queued among theirs. The pool runs out of threads before it comes to those calls.
Two programs show it, and both are still expected to fail: [`CombinedStagesTakeEveryCallbackThread`](../bugs/combined-waits.md) and [`CombinedLoginsTakeEverySifter`](../bugs/combined-logins.md).
We looked for one rule to replace the relievers' and the sifters' cases.

## Why no order of the queue helps

The parts of an `allOf` do not show what depends on them, and a waiting thread does not show what it waits for. In the second program the shop's reads differ from the logins' only in their keys.
So whatever order the pool takes, the shop's reads can be last, and each login before them keeps a stack. The pool must find a stack for every such callback, or make its wait fail.

Nor can it tell this from callbacks that wait for another service which is down. There, further threads help nobody.

## The attempt

[The patch](../attempts/thread-for-each-waiting-callback.patch) has one rule: while nothing moves, the relievers double, with no limit. It has no sifters. One run each, on Java 17:

| | Without the patch | With it |
|---|---|---|
| The two programs | Hang | Pass |
| `CombinedWaitsTakeEveryCallbackThread` | Passes | Passes |
| 8,000 callbacks wait 20 s for another service: threads | 1,105 | 8,013 |
| Further memory | 67 MB | 190 MB |
| Further mappings | 2,577 | 16,410 |

All 8,000 ended in both runs. But a call leaves `maxInFlight` when its callback begins, so with the patch nothing slows new calls down, and an outage costs a thread for each.
The test machine has Linux's defaults of 32,768 process ids, for all of its processes, and 65,530 mappings. At 1,000 calls a second, half a minute of outage would use up both. We did not run that.

**It is not kept.** Another service's outage is an ordinary fault, and today the process outlives it. A `callbackExecutor` of `Executors.newCachedThreadPool()` gives the same trade to those who want it.

## Other options (reasoned, not built)

| Option | Why not |
|---|---|
| A higher limit, such as 8,192 | Passes both programs, and hangs with more logins |
| Past the limit, a wait for a future throws, as a saturated fork-join pool can have it do | It ends the hang with bounded threads. But in that outage it would fail callbacks halfway that today only end late |
| A waiting thread runs queued completions | The inner callback enters the locks that the outer holds, and may wait for the outer |
| A wait for a `thenCombine` takes both calls' answers | Ends the first program, but not its twin with `allOf`. A long chain of them would keep every call in memory |
| Virtual threads | They make the patch's rule cheap, but Java 17 has none |
