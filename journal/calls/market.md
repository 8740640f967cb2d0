# Transfers among several busy keys

## The problem

On the lab's `market`, 0.7.2 holds 1,000 transfers a second and does about 5,000 at most, though it holds 50,000 into one key. The target was 150,000 at a p99 of 25 ms. **It was missed:** the peak is now about 75,000, at a p99 of over a second.

Each lead had its own chain of commits, and [borrowed](transactions.md) the other key for a whole commit, even from its own member. P9 held a thread's next transfer meanwhile, unless both had the same lead.
A throw-away build of 0.7.2 told the causes apart, in single runs of 4 s on 12 or 24 shared cores, with no faults, reads or moves:

| Change | Transfers a second |
|---|---|
| None | 5,300 |
| All keys at one owner | 5,100 |
| The truly hotter key leads | 6,700 |
| One shard | 6,500 |
| P9 off | 15,000, at a p99 of 1.2 s |
| P9 off, one owner and the hotter lead | 33,800 |
| One owner with one chain, P9 off | 49,700 of 50,000 |
| The same, with P9 kept as an ordered stream | 80,000 at a p99 of 24 ms; 96,000 at most |

So the three changes below pay only together. They were not measured apart again.

## Keys of one owner share commits

| Option | Verdict |
|---|---|
| One chain for each member | The simplest. But a dead shard or a rejected commit would stop all of its transactions, and a busy key is never clean enough to join. Not built |
| **A transaction merges the open batches of its keys** | Chosen. A batch is sent once none of its keys has a commit out |

- Once the first commit that a batch waits for has landed, it takes no key with a later one out. Newcomers could otherwise keep it waiting for ever.
- Batches that share a key are given up together, and all their owned keys are fenced (`Chain`). So is a chain that is stuck for a second while calls wait.
- All keys of a commit are hidden before the first is published, or a reader could see half of a transfer.
- A transaction does not hold its other owned keys. It queues at whichever is busy, and after 12 turns borrows them in their order.
- A loan is a key of the chain like any other, so all leads share it. That replaced the separate chains of transactions that borrow every key.

## A forward names an earlier write on each key

The owner runs it once those have run, and only if it shares a key's draft with each one's batch, so that they fail together. Otherwise it waits for their outcome.
An owner of an earlier release is sent such a write as before. The ring of 1,024 ended writes became an exact set of bits, since at these rates callers' numbers would overwrite each other.

## Keys meet at one owner

| Option | Verdict |
|---|---|
| One home for a table | Gathers at once, but takes players from their processes, and joins separate markets. Not built |
| A key goes where most of its transactions run | On paper the second busiest key never moves, since it leads most of its own |
| **A borrower invites the key, and the one in less busy company moves** | Chosen (`Meetings`). Its owner's own calls vote against. A member keeps 32,768 invited keys at most |

In the simulation, at 50,000 a second on 9,600 keys that start spread over 16 members, the first second's p99 was 185 ms and the next one's 49. With Zipf 1.1 they were 827 and 69, with four markets 219 and 108, and with 64 members 316 and 32.
The second after the busy set changed had 469. Its logs stall for up to 100 ms now and then, and CPU is free.

## Figures

    ./leasehold lab sweep market --members 16 --rate 40000 --warm-up 20 --seconds 4 --rates 75000,110000,150000

Single sweeps on 32 cores with two shards. The warm-up was short, and 0.7.2 was not run beside them. No violation was found, but the check of the `market` sweep was cut off by a time limit.

| Workload | Offered | Achieved | Write p50 and p99, ms |
|---|---|---|---|
| `market`, the warm-up's last 5 s | 40,000 | 40,000 | p99 135 |
| `market` | 75,000 | 75,300 | 872, 1,212 |
| | 110,000 | 68,900 | Calls fail |
| | 150,000 | 28,400 | Calls fail |
| `market-shifting`, 12 s | 75,000 | 62,900 | Calls fail |
| `market-flat` | 50,000 | 16,400 | Calls fail |
| | 75,000 | 12,800 | Calls fail |

An earlier build, which still lent keys to itself, achieved 75,000, 83,800 and 18,600 on `market`, and 19,100 and 13,000 on `market-flat`.
All processes together used 8 cores on `market`, so the limit is probably the owner's one thread. It was not profiled, and nothing was done about its cost.
The throw-away build spent 9 µs on a transfer there: 23% in the function and codec, 19% on receipts, 16% in decoding and look-ups, and 6% on the clock.
In a small run of `market-flat`, three transfers in ten still needed a loan. `markets` and 128 members were not run on real processes.

## What went wrong

- The owner's own threads still lent their keys ahead, to itself, which stopped the chain several hundred times a second.
- Transfers between two cooler keys took about 2,000 commits a second of their own, at 12,000 transfers. They now join the market's open batch. That change's gain was not measured.
- A commit that checks names went to its first key's shard, which could not look up a name on another shard, and redirected it for ever. With one owned key in a commit, the first key had always had the name.
- The simulated market seemed to collapse, because its loading wrote the simulation's bulky values.
- A retry was answered with the sent batch if that had its id. Once batches were shared, the id could be another key's write, while its own was still unsent. The open batch is now asked first.
  Matching the key as well was not chosen: a try that left no receipt has the same id and key. The retry waits for one more commit at most. `SharedCommitTest` shows it.

## A small market with callers' ids collapsed

[The last check](../releases/final-check-0.9.0.md) sometimes saw 65 to 80% of its market's calls time out with no fault. Its harness is lost, so the load was built again:
five keys, four members with one thread each, each transfer made by two members at once under one id, and a twin for one in eight.

It takes callers' ids, and many calls for each round trip to the store. Retries make it worse. Twins, events, timers and history are not needed.
Real processes with a quick store did not collapse at 250 calls a second, but did at 3,200. The simulation did at 235, once the store's answers took 20 ms more.

| Cause | Change |
|---|---|
| A retry was answered from its receipt before its thread's earlier write had landed. No write may follow such an answer, so the rest of that thread's were turned away and sent again, up to the next retry | A. That retry commits behind the earlier write (`SharedCommitTest`) |
| Each call that arrived voted for its key to stay, but only a transfer that ran voted for keys to meet. Scattered keys cost a loan, a look-up and a commit for each transfer, so few ran, and the keys stayed apart | B. A transaction that expires or is out of order counts too (`SmallMarketTest`) |
| A look-up was cancelled with its call, and counted as unanswered. A member whose calls were all about to expire took a sound shard for stuck, gave keys away, and invited none | C. The answer is awaited for up to 500 ms (`HurriedLookUpsTest`) |

The share of calls answered in the simulation, at 235 a second. The first two rows are four seeds of 12 s, and the rest twelve of 20 s.

| Changes | Scattered keys, store 40 ms slower | 80 ms | 150 ms | Gathered keys, 150 ms |
|---|---|---|---|---|
| None | 14 to 23% | 2 to 3% | Not run | 2 to 7% |
| A | 10 to 25% | 2 to 4% | Not run | 8 to 100% |
| B | 83 to 100% | 1 to 76% | 0 to 60% | 37 to 59% |
| A and B | 93 to 96% | 67 to 93% | 0 to 89% | 58 to 100% |
| **All three** | 93 to 96% | 83 to 93% | 63 to 86% | 73 to 100% |

With the library's own ids, all calls were answered at 40 ms with no change.

Single runs of 8 s on real processes, without events or timers, on five cores that had other work:

| Calls a second | 0.8.0 | Before | A |
|---|---|---|---|
| 1,060 | 55% | 100% | 100% |
| 3,200, twice | 18 and 42% | 70 and 90% | 100% |
| 6,400 | 25% | 59% | 100% |

Two guesses were wrong or not enough:

- That an owner lent keys to itself after 12 turns. It hardly did, and no limit on turns gave the same runs.
- Letting a transaction vote to stay only once it had run. Too few ran for any key to have the busier company: with A, 16 to 68% at 40 ms.

Still open: the keys gather only once calls fail, so a slow store costs a few seconds of timeouts.
Under `NEVER_MOVE` the keys stay apart. Before these changes that answered 53 to 60% with the store 10 ms slower.

## The small market again, for 0.9.1

The share of calls answered in the same simulation: four seeds of 15 s, from scattered keys. "Mixed" adds a command and a read for each transfer.

| `ALWAYS_MOVE` | Store 10 ms slower | 40 ms | Mixed, 40 ms |
|---|---|---|---|
| 0.9.0 | 18 to 20% | 2% | 4 to 5% |
| Keys are invited, and stay once they have met | 20 to 24% | 2% | |
| A transaction also moves no busy key | 100% | 88 to 92% | 5 to 6% |
| **Nor does any call, while that key is lent or has jobs away** | 100% | 88 to 92% | 90 to 97% |

Callers' ids were not the cause there: with the library's, 0.9.0 answered 25% at 10 ms. Each move sent all waiting calls round again.

Under `ADAPTIVE`, each member sent its backlog in one burst once the keys had met, and so won a key's vote. A gathered key now leaves only for a majority that has lasted, and not if it is mostly a partner.
At 150 ms that raised 50 to 85% to 82 to 88%. Counting a partner's transactions in the vote itself failed `MarketTest`, and was dropped.

**`NEVER_MOVE` is not fixed.** A thread's transfers at different owners must commit one after another (P9). At 40 ms that allows about 39 calls a second, and 19 succeed when 250 are offered.
[Ending a blocked transfer with a sixth of its time left](../attempts/late-transactions-make-way.patch) restored 37. But timeouts are what gathers keys under `ADAPTIVE`, which fell to 24 to 52% at 150 ms, so it was rejected.

## A market that is offered too much

The simulation shows it once a message costs 50 µs of its member's one core: 8 members, 4,000 keys, single runs of 10 s. The table has transfers answered a second.

| Offered | Zipf 1.5, before | After | Zipf 1.1, before | After |
|---|---|---|---|---|
| 6,000 | 6,000 | 6,000 | 2,900 | 2,700 |
| 10,000 | 2,600 | 6,700 | 2,500 | 3,000 |
| 20,000 | 1,900 | 5,800 | 3,100 | 3,100 |
| 40,000 | 1,300 | 2,100 | 2,600 | 3,500 |

An overrun owner's timers are late, so it took itself for a slow member and gave the market away. So did each next owner. A key in busy company now stays.
"After" also has that day's changes to flow control. Alone, keeping gathered keys gave the 6,700.

**That is one cause of several.** It never applied above 10,000 calls a second, so it does not explain the lab's figures above. Another is that writes wait at their caller behind their thread's earlier ones, where no window sees a queue,
and reach the owner about to expire. [Counting that wait as a queue](../attempts/blocked-time-as-queue.patch) raised Zipf 1.1 from 3,900 to 5,400 at 10,000 offered. It was left out, since it would again [take one key's wait for a queue](../bugs/one-keys-wait-taken-for-a-queue.md).

Real processes neither confirmed nor refuted the gain. With four members and all servers on four cores of a busy machine, and 80,000 offered, 0.9.0 achieved 41,600 in one run and 7,200 in another.
The new build achieved 2,700 and 8,200, and 15,300 in one run without these changes. No run had a violation. It needs a quiet machine.
