# One rule for when calls are refused

## The problem

Three faults of [the gate](priorities.md) were suspected, and its parts had never been measured side by side.

| Suspicion | Finding |
|---|---|
| Calls are refused that would have been answered in time | True. A lane refused after one second of *any* shortage, once 512 calls waited. In `LaneTest`, three seconds at 1.5 times capacity lost 13,098 of 48,000 calls, though the last would have waited only 1.5 s. That is the likely cause of the refusals in warm-ups with ids, which were not run again |
| A stall loses writes at 100 a second | True on a busy machine. A few answers amid the stall hid the pause, and calls gave way at a third of their timeout: 33 of 600 in `LaneTest` |
| `Brake` costs 25 to 40% of the writes at three times capacity | Less than that. With and without it, in two pairs: `market` 43, 46 and 48, 47 thousand; `hotkey` 103, 119 and 105, 111; `trades` 31, 43 and 44, 43; `unsticky` 36, 50 and 52, 61 |

A trace of `unsticky` showed two more. Writes for a crowded owner passed the gate, were encoded, and were refused by the engine, whose CPU was what they lacked.
And the lines of busy keys had no bound. Waiting calls survive each collection, so with a heap of 256 MB the collector paused for 100 ms in every 300.

## What was built

| Part | Rule | Replaces |
|---|---|---|
| `Backlog` | One rule for keys and for all lanes. A limit begins when the backlog does not shrink and would take two thirds of the timeout, or nearly fills `maxInFlight`, or has grown for two timeouts | `KeyLimit`, and the lane's own account of shortages |
| Giving way | A call leaves the line at a third of its timeout only after another has run out of time | Giving way whenever the window had a limit |
| `Surge` | Only at over 1.5 times the lane's usual rate: a silence holds the excess back, and the first report of a queue closes the window | `Brake`, which acted on any queue of 25 ms, and let 80 calls a second through each lane |
| Two lines in a lane | Threads that make few calls go first, and are refused only for their like | 256 more places at the end of one line |
| `Admission` | It knows the owners' lanes, and refuses a write for any reason before it is encoded | Refusals by the engine |

## What each part gains alone

These are the simulation's scenarios, with one part taken out. [one-rule-switches.patch](../attempts/one-rule-switches.patch), on 35d58a4c, has most of the switches and the scripts.

| Without | What happens |
|---|---|
| `Surge`'s hold in a silence | On three seeds of four, 191 to 542 of 2,500 favoured reads fail at a flooded shard. With it none does |
| `Surge`'s closing of the window | 954 of them fail |
| Limits on keys | A market is still slow 2 s after its overload: a p99 of 257 ms, where 162 is allowed |
| A key's count by priority | 1,497 of 8,000 favoured writes fail |
| Owners' lanes, on the earlier code | An overrun owner loses its lease |
| Those lanes at the gate | 20,000 of 20,000 writes are encoded, against 1,621 |
| `rpc/Window`'s cut for a queue | An overrun shard answers 264 to 1,139 reads, where 1,250 are required. Only that class hears answers which come after their callers have left |
| `ShardOutage`'s holding of writes, on the earlier code | Five scenarios of a dead shard fail |
| `Floods`, on the earlier code | A quiet thread gets 73 answers of 300 |
| Lower calls giving way to a higher one behind them | Its p99 is 1.6 s, against 1.0 |
| `Contest`; `Convoy` | No scenario fails. Their gains were measured on real processes: [reads that yield](gate.md#measurements), and [a thousand members](../speed/thousand-members.md) |
| The wider window while calls wait in line (`widens` in `Lane`) | No scenario fails. It was in the runs below, and **should go unless real processes show a gain** |

So no further part could be deleted, and **the code did not shrink**: the gate's classes went from 1,827 lines to 1,930.

## Real processes

Four members and one shard ran on 8 cores for each workload, side by side on a 32-core machine, with `--faults load-steps` and 400 quiet calls a second. Both sides are 35d58a4c, one with the earlier gate.
The steps lasted 2 to 6 s, after 18 s of warm-up. **The histories were not checked.** The host was busy during the earlier gate's first run.

| Thousands of writes a second | Best step up to 1.3 times: earlier | Now | At 3 times: earlier | Now | At 10 times: earlier | Now |
|---|---|---|---|---|---|---|
| `market`, 110,000 | 88, 88 | 96, 108 | 61, 68 | 74, 70 | 49, 60 | 56, 60 |
| `hotkey`, 130,000 | 130, 168 | 168, 168 | 104, 124 | 129, 149 | 100, 121 | 111, 124 |
| `trades`, 300,000 | 41, 49 | 45, 49 | 37, 42 | 40, 43 | 38, 40 | 40, 53 |
| `unsticky`, 230,000 | 54, 54 | 68, 62 | 47, 43 | 54, 65 | 49, 51 | 66, 71 |
| `tidewater`, 700,000 | 104 | 127 | 77 | 98 | 111 | 110 |
| `hotbank`, 70,000 | 58 | 70 | 46 | 45 | 46 | 48 |
| `market` with 9 ms, 50,000 | 60 | 65 | 53 | 52 | 50 | 56 |

The best rates rose with the rest, so the shares hardly did: **64 to 105% at three times, where the aim is 90%, and 56 to 115% at ten, where it is 80%.** `hotkey` answered all of its best step, so its shares are too kind.
On the spread workloads the load's threads cannot make ten times the rate.

Of their 24,000 quiet calls at three and ten times, 11 failed, against 128. None failed beside hot keys. Their writes' p99 misses the aim of 50 ms: it is 31 to 146 ms beside hot keys, and 0.6 to 1.5 s where all cores are full.
In the second second after an overload, calls failed in one run of eleven (451), apart from single ones.

**What stands in the way** is the CPU that the load takes from the same cores. For `market` at 1, 3 and 10 times, the load's threads take 0.6, 1.2 and 2.7 cores, the collectors up to 0.8, and the engines 1.6, 1.5 and 1.1.
`hotbank`'s engines fall to 1.0 with cores to spare, which was not traced. Two things are left to try: a shorter wait for overloaded keys, which would spare the collector, and a refusal that allocates no `CallFuture`.

## Slow machines

**Leads flapped under load.** With 1,000 members, 36 shards changed their leaders 79 times in three minutes. A leader's packets filled its machine, so it was slower than its idle followers, and so was its successor.
Now a delay that a peer has seen come and go with the lead is tolerated for 16 minutes. In `DelayWatchTest` the lead moves twice in 20 minutes. The first hand-over still happens, and no large run has measured the change.

With a shard's leader at a tenth of its CPU and 10,000 calls a second, no call failed in two runs. The write p99 was 102 to 309 ms for 10 s, and then 9.9 and 10.4 ms, against 7.9 and 8.3 before. That is one window of 5 s in each run.

**An owner could not see a quota of CPU.** It sampled its timers every 100 ms, which is also the quota's period, so each sample ended while it ran. The gaps now vary. Under `slow-owner`, `hotkey` moved its key once and failed no call. `twobanks` failed 500 calls in one run on two busy cores, which was not traced.

**A market does not leave a slow host well.** At 2,000 transfers a second on two busy cores, 14,500 failed in the 16 s that its keys took to follow.

| Tried | Outcome |
|---|---|
| Small markets stay, as busy ones do | Nothing failed in the simulation, whose CPU is free. On real processes 21,800 failed, over 30 s |
| [The host hands all of them over at once](../attempts/evacuate-market.patch) | In the simulation, 6,000 a second fell to between 600 and 3,500 for 8 s. A host that was only overloaded gave its market away too, and `OverloadTest` failed |

## Wrong guesses

- **Lanes of their own for threads that flood.** A new lane has no usual rate, so nothing held the flood's first 200 ms. Two lines share one window instead.
- **An overloaded market collapsed because its keys moved.** No hot key had moved. The collapse went with the fix for callers that lag, which had needed a look-up for each call.
- **A limit should always fall gently.** It kept 15,000 calls waiting for seconds. Near `maxInFlight` it now falls at once.

`theFirstSecondsOfASuddenOverload` now holds on 10 seeds of 12, with a quiet p99 of about 200 ms, against 320 to 709 before. On the other two it was 329 and 680 ms.

## The targets

The figures are those above, unless a row links to another entry. Only `market` was overloaded with an added round trip.

| Target | Measured | Profile | Attempts | Ways that are left |
|---|---|---|---|---|
| Writes answered at 3 times capacity, 90% of the best; at 10 times, 80% | **Missed:** 64 to 105%; 56 to 115% | On `market` the load's own threads grow from 0.6 to 2.7 of the cores, and the engines fall from 1.6 to 1.1. `hotbank` was not traced | [The gate](gate.md), [`Brake` and an earlier refusal](priorities.md), and this entry's rule | A shorter wait for overloaded keys, and a refusal that allocates no `CallFuture` |
| Quiet calls: under 0.1% fail | Met in all, with 11 of 24,000. The worst step had 0.17% | | The same three | |
| Their p99 is under 50 ms | **Missed:** 31 to 146 ms beside hot keys, and 0.6 to 1.5 s where all cores are full | None of the quiet calls themselves. Owners and servers answer in order, so they wait behind what was admitted | `Floods`, and two lines in a lane | A shorter backlog than two thirds of the timeout, which would refuse bursts that are now answered |
| Back to normal in 2 s | In the second second after an overload, calls failed in one run of eleven (451), apart from single ones | That run was not traced | A gentle limit, and one that falls at once | Trace it |
| High priority at 10 times: 99.9% succeed | [Met on real processes](priorities.md#real-processes), with none of about 43,000 failed, before this entry's rule. In the simulation's flooded shard none of 2,500 fails on four seeds | Their write p99 is up to 590 ms, since servers answer in order | Lanes alone, `Brake`, and `Surge` | |
| A slow server: from 10 s on no call fails | [Met](slow-machines.md) for CPU, disk and link. The lead moves after about 6 s | | | A second slow leader within a minute is taken for load, which is a known issue |
| Its p99 is then within twice the usual | Met at 10,000 calls a second with a slow CPU: 9.9 and 10.4 ms, against 7.9 and 8.3. In two runs of `SlowServerKeepsLead` in the full check it was 0.9 to 1.6 times the usual. On busier machines it was up to 13 times | That program starts two JVMs on the servers' cores in those seconds | | |
| A slow owner gives its busy keys away | Met for a hot key. **Missed for a market:** 14,500 transfers failed in 16 s | Its keys took that long to follow. There is no profile | Small markets stay; the host hands all over at once | None is known |
| Commands do not wait for lambdas | **Missed:** [with 9 ms](../calls/lambda-relay.md) the p99 fell from about 180 to 121 ms in one quiet run, and they still wait | A command waits for a relay of up to five trips | Following, and relays of 4 and of 8 | Only running the code at the owner, which a registered command does |
| A change that many watch | [Met](../features/shared-watches.md): 154 MB in 5.3 s | | | |
| The gate's code shrinks | **Missed:** 1,827 lines became 1,930 | Each part was taken out alone | | `widens` in `Lane`, which no scenario needs |
