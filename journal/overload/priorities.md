# Priorities, and the first second of a flood

## The problem

An application could not say that a purchase matters more than a prefetch. [A first attempt](gate.md#priorities-which-were-not-kept) gave each priority lanes of its own, and worked except when the load rose tenfold at once.
A window stays open until a queue has stood for half a second. A server answers at the end of a turn, and each turn of an overrun one is about ten times as long as the last. So seconds of work stood in its one line before any window narrowed, and 13 to 49% of the favoured calls failed.

Two other faults of the gate were open. At its capacity `unsticky` left 5 to 24% of its reads unanswered, which the baseline had served. And where the load is spread over many keys, 4 to 12% of the quiet calls failed at three times capacity.

## What was built

| Part | Rule |
|---|---|
| `Priority` | Each has its own lanes. `LOW` puts up with half the queue of a yielding lane, and `HIGH` with a second. `LOW` gets half of `maxInFlight`, and an eighth is kept for `HIGH` once a view asks for it |
| A key's limit | Lower writes do not count against a higher one. While lower ones are asked for, the higher get an eighth of `maxInFlight` and six limits, since they may have waited behind those |
| The order of a thread's writes | A higher write stays in line behind its thread's lower one. The lower calls in that line then give way at a quarter of their timeout |
| `Brake` | While the window is open, an answer that has queued for over 25 ms makes further starts depend on answers. So does a silence of 25 ms and two round trips, for half a second, down to one and a half times the usual rate. It refuses nothing, and does not hold `HIGH` |
| `Floods` | A thread that makes under 64 calls in 134 ms may use 256 more places in a line, and the last sixty-fourth of `maxInFlight` |
| `Contest` | Forwarded reads yield only for 3 s after this member has refused a write. Otherwise they have the patience of writes |

No message carries a priority.

## Options that lost

| Option | Why not |
|---|---|
| Owners and shards pick what to answer first | Not built. The queue stands in sockets and in the turn that is running, so every request would have to be read, decoded and held before any is served. A favoured write also shares its commit with its key's others. It is the only cure that also keeps favoured calls *quick* |
| A ramp: 32 starts in 50 ms, three more for each quick answer, doubling with time | It gave the best onset: quiet keys had a p99 of 233 to 242 ms in `OverloadTest`, against 217 to 670 ms with the brake. But it paces every burst. A key that two members write in bursts of 400 moved four times in place of once, and calls to a dead shard held up others for 20 to 89 ms. [ramp.patch](../attempts/ramp.patch) has it |
| A brake that steers for the queue which the window allows | The window then never sees a queue that stands, so nothing is refused, and answers came after 2.5 s. Closing the window when the brake had held for half a second failed 17 of 400 quiet writes beside a market |
| A brake that always steers for 200 ms, or for twice what is allowed | Too gentle at the onset: 29 and 171 of about 1,270 favoured reads failed at a shard. It now steers for half of what is allowed in its first half second, and for twice that queue afterwards |
| Telling quiet calls by their keys | In `trades` a quiet key is called more often than most players' keys. Only the thread differs |

## Wrong guesses

- **One start for each late answer holds a queue where it is.** It does, and the queue was already half a second long. An answer must earn less than one.
- **Silence means a slow store, so the rate may double.** On a lane whose answers took a millisecond, silence is the earliest sign of a queue.
- **A favoured write needs room only while lower ones are in flight.** Those are refused first and drain first, and the favoured backlog behind them then counted as an overload of its own: 595 of 8,000 were refused.
- **Floods can leave the same sixteenth as busy keys.** A thread that floods one key and writes others then lost those too.

## Measurements

In the simulation's `PriorityTest`, the load rises to ten times capacity at once. The first column is the earlier attempt's, and the last has three seeds.

| Favoured calls that failed | With lanes alone | With all of the above | Their p99 |
|---|---|---|---|
| At an owner that other members fill, of 2,500 | 335 to 886 | None | 0.9 to 1.2 s |
| On one key, from the threads that flood it, of 8,000 | 1,565 | None | 0.9 to 1.0 s |
| At shards that others fill, of 1,250 | 996 to 1,222 of 2,500 | None | 1.4 to 2.1 s |

The shards' row is not like for like. With twice the favoured reads, which with the quiet writes take about three quarters of those shards, no variant of the ramp got under 146 failures of 2,500. The brake was not run there.
`NORMAL` calls beside a sudden flood of `LOW` ones are safe at the shards, but 163 to 652 of 2,500 were refused at the owner.

| Each part taken out alone, in the simulation | Without it | With it |
|---|---|---|
| `Brake`: favoured reads that failed at the shards, of 1,250 | 205 and 221 | None. The owner's and the key's tests pass without it |
| `Floods`: calls of a quiet thread that were answered beside a flood, of 300 | 73 | 300 |
| `Contest`: reads that failed where turns are costly and no write is refused, of 60,000 | 4,226 | None, and their median fell from 347 to 115 ms |

### Real processes

Four workloads ran side by side on a 32-core machine, as in [the gate's entry](gate.md#measurements), with steps of 0.75, 1, 3, 0.5, 10 and 0.4 times the rate. [priority-steps.patch](../attempts/priority-steps.patch) has the script and the switches.
**Other tenants took 17 to 29% of that machine, and less in the later runs, so no workload reached its usual rate and the rates say nothing.** Each column is one run, in this order, and the histories were not checked.

| Quiet calls that failed | No brake, floods or contest | All | No brake | No contest | No floods | No floods, and quiet calls are `HIGH` |
|---|---|---|---|---|---|---|
| `unsticky` at 3 times, of 2,800 | 1,009 | 639 | 239 | 282 | 488 | **0** |
| `unsticky` at 10 times, of 2,400 | 400 | 143 | 110 | 110 | 369 | **0** |
| `trades` at 3 times | 346 | 136 | 94 | 108 | 275 | **0** |
| `trades` at 10 times | 248 | 113 | 44 | 45 | 91 | **0** |
| CPU taken by others | 25% | 29% | 27% | 21% | 18% | 17% |

No quiet call failed on `hotkey` or `market` in any column. In the last one no favoured call failed in any step of the four workloads, of about 43,000, with a write p99 of at most 590 ms. Its logs have 12 refused quiet writes that no step counted; when they came is not known.
`Floods` about halves the quiet failures, and does not end them. Why the rest are refused was not found. **The brake showed no gain here, and may have a cost:** with about as much CPU taken, the run without it answered more writes on all four workloads.
That wants a quiet machine, as does `unsticky`'s best rate of reads.

### A cheaper refusal

A refused command with a `long` for its argument took about 1.1 µs of its thread, of which some 45% was encoding and stamping it ([RefusalCost.java](../programs/RefusalCost.java)). A JSON value is also read back, which costs more.
Its exception has no stack trace, and is a small part. So a `put`, a command or a transaction is now refused before it is encoded, if one of its keys is over its limit. A refusal for a full line still comes afterwards. What that gains in goodput was not measured.

## What still stands in the way

- **Goodput at ten times is not shown to have risen.** In the runs above `hotkey` kept 44 to 66% of its best step with the new parts. The load's own threads then take half of the cores.
- Favoured calls succeed but are slow, since servers answer in order. A fleet of hundreds of small members was not tried: each sends for 25 ms and two round trips before its brake holds.
- `rpc/Window` narrows for a queue of a second whatever the calls' priorities.
- **The gate's parts were not merged, and it has grown by about 400 lines.** `Window` hears answers that come after their callers have left, and `Convoy` was measured only with 1,000 members, so neither could be taken out on the evidence at hand.
  `Brake`, and `Lane.goSlowlyFrom` with its two callers, now both act before a window narrows. That is the merge to try first.
