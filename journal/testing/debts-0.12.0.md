# Four open questions about tests, before 0.12.0

Other seeds were run from a scratch build that adds a number to `World`'s seed. None of the four hid a loss or a wrong answer.

## `OverloadTest.commandsOnOneKey`

It failed 2 of 24 runs, on seeds 1 to 12, both at ten times the load.

| Seed | What failed | Why |
|---|---|---|
| 3 | 131 writes were refused 2 to 2.5 s after the load had dropped | The key moved as the backlog ended, which held its writes for some tenths of a second. One member's `Backlog` still had its limit, since that lasts 1.5 s past the last long wait. The pause lowered it from 438 to 212, and it refused the rest |
| 12 | The quiet calls' p99 was 263 ms, against a bar of 250 | It is the fourth slowest of 300 calls. The known issues already say that calls on an overloaded owner's other keys are slow |

A limit that ended sooner would let the backlog return in a lasting overload, and that needs runs on real processes. So the first is a known issue.
`aShortPauseJustAfterAnOverload` makes the pause on purpose, and is expected to fail. It did so on all of 16 seeds, while the same pause before the overload cost no call. A first version, at half the rate and a second later, lost nothing on one seed of six.

## `UnfitMemberTest.aFeedsPartsStayWhileTheStoreIsDownForAll`

It failed 2 of 160 runs, on seeds 7 and 26, in the same way. The workers' rounds wait for the store through the whole outage. Its first answer resumes a round that still finds its links lost, so that worker offers its parts.
The other has not seen those parts' links as lost, so it does not wait the two rounds that would let the offer be withdrawn, and asks at once. Within 2.7 s the parts were shared evenly again, but the other way round.

Each hand-over saves its cursors, and nothing was repeated. A worker could also wait after any round that took long. But that would delay the case for which offers exist, in which a round waits for a key whose owner has lost the store.
It is a known issue, and `WorkerTest` has the sequence with no chance in it.

## `MarketTest`'s limit on commits

`coolKeysOfOneShardShareTheCommitsOfAMarketThatSpansShards` was loosened from a 25th of its 12,000 calls to a 12th, inside a commit about something else.

| Product | Commits |
|---|---|
| The commit that added the test, 5be4da62, on 4 seeds | 596 to 626 |
| 1e8f2c74, on 6 seeds | 575 to 643 |
| The same without the rule for cool keys, on 3 seeds | 2,235 to 2,349 |

So the first limit, 480, was too low from the start, and no regression was hidden. The present 1,000 fails without the rule, and stays.

## Seed 7,200,306

[The tester's build](../releases/testers-0.12.0-pools.md) was made again from d8e7e757, and gave the same 2,297 steps. The search was given each thread's order of writes, and the stricter demand that a landed write takes effect within 30 positions of its commit.
It found an order, which `Replay` accepted. That order also satisfies the plain history, so P9 held. The checker had only given up.
