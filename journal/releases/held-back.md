# What was built after 0.9.0's candidate, and held back

The commit cf6acddc has the feed, timers, shared commits for markets, fields' forms, receipts with a proof, the lab's split check, and fixes for erasure, history's ageing and old callers.
It was taken out twice before it became part of 0.9.0.

It was held back for these reasons. The programs are in [a patch](../attempts/held-back-programs.patch).

| Find | Cause, and an untried fix |
|---|---|
| `RetryIsAnsweredByAnotherKeysCommit`: a retry succeeds before its write is sent | A batch now has several leads, and `KeyState.committing` goes by the id alone. Ask the open batch first |
| `NewConsumerIsNotToldOfLoss`, `ForEachSkipsItemsThatLeave` | A part with no cursor reports no gap. Pin a cursor before delivering |
| Four changed classes are admitted and misread: a serializer's setting that is no scalar, code behind an interface, a transient format, a zone with summer time | The form still skips what it cannot describe. It should refuse |
| `SubtypeTakesIdOfLivingOne`, which the candidate had too | An id that spells a class's name counts as a declared rename, even while that class is still there |
| `HungTimersStopTheirCommand`, `SendToDownShardHoldsOthers`, `RemovedShardRaisesFalseGap` | They lose nothing |
| `SlowStoreTest` fails 3 of its 8 seeds | The test had passed by its seeds: an earlier commit that passes them fails 3 of 10 others. In the one trace read, a transfer waited 1.3 s before it borrowed from a table of which its owner had seen no value. `Host.bytesToGather` counts such a value as 1 MiB. Let `LikelySize.admitsProbe` pass a trickle |
| `sim --feed` ended with "no history" for seed 88 of 136e75a2 | Not traced |
| The first timer during a roll from a gateway of 0.8.0 stalled for 22 s once, and a read lacked a send | Not traced. A loss is not ruled out |

Most of these were found late, because the changes had landed without the whole of the simulation's scenarios.

The lab's scripts ran on nine machines of 2 cores with TLS: 303,838 calls at 3,000 a second, checked in parts, with no violation. [The large run](../speed/thousand-members.md) was not made.

Two records of clients' requests were taken on that code. An upgrade from 0.8.0 on PostgreSQL (seed 93702) had no wrong answer in 677,279 calls, and one spell of unavailability after all coordinators were paused.
One from 0.7.2 (93701) did not finish: a shard that it added before the upgrade never began.
That was the check's own fault: it ran the new `add-shard` on a cluster wholly on 0.7.2, and ignored the refusal.

## A second attempt to release it

All tests ran on the tree of cf6acddc. Every lane passed but the simulation's: `SlowStoreTest` three times, and **seed 1817, for which the checker finds no order (P2, P7)**.
The fixes below were made, each alone. They had not been tested together, so the tree was held back again.

| Fix | Mends | State |
|---|---|---|
| engine | The retry that is answered by another key's commit. It needs no fault: a record of clients' requests on PostgreSQL (seed 94101) had 10 stale reads that fit it | Its test fails without it. The trickle mends `SlowStoreTest`, but `UnregisteredTransfersTest` then times out, since a borrow whose answer is lost is awaited until its deadline. The trickle also hides seed 1817 |
| feed | Both silent losses and the false gap. "No history" was the simulation's fault | 300 seeds each of `--feed` and `--history` pass. The skip after a fast clock, `trust-disk` and a move is real |
| timers | Hung timers. The stall in the roll lost nothing | `SendToDownShardHoldsOthers` stays open, and needs its line in `open.txt` |
| values | The four admitted classes, the subtype's id, and formatted lists | Their six programs pass. No tester has seen it |
| receipts | A call passes for a retry only on proof | No tester has seen it |
| flow | [The cold fleet](../overload/cold-fleet-traced.md) | Its first form failed `MarketTest.separateMarketsEachHaveAHome` |

In seed 1817, one shared commit holds three transfers and then an erasure (183 to 186), and all four calls time out. The commit and the answers around it agree with that order.
The checker's farthest state has 185 after 186. So its search may have missed the order, since an objection stands when the wider searches do not finish. That is a guess from reading the trace.

## The third attempt

All of those fixes but the cold fleet's were put together. A lost borrow no longer holds its transactions once a later one has the key, and seed 1817 proved to be the checker's fault.
New testers found 13 bugs in the forms and receipts, of which they fixed 8, and two in hung timers. So a fix that no tester has seen was rightly kept out.

One run of CI lost `SlowStoreTest` to the kernel: the simulation's test JVMs had no limit on their heaps, and each grew to 12 to 17 GB beside other work. A limit was the wrong cure: two tests of slow stores ran out of 4 GB, and one of 10.
