# The simulation's checker missed an order

At c52ce91a, seed 1817 failed P2/P7: the search found no serial order. A later change of timing made the seed pass, which proved nothing.
**The system had answered rightly, and the checker was wrong.**

## What happened in the seed

One commit held four requests, whose callers had all timed out:

| Request | What it did | What its caller learned |
|---|---|---|
| 183 | Extended k1 and k2 | On a retry, only "applied" |
| 184 | Extended k1 | On a retry, a result that shows 183 |
| 185 | Deleted k2 and extended k1 | Nothing |
| 186 | Erased k1 | On a retry, only "applied" |

Then 198 found k2 absent. Only 185 explains that, and no stored value shows it. The commit in the trace carries the receipts of all four, in this order.

An order of all 1,385 certain steps and 185 exists, with each thread's order (P9) too. Its hard part is 177, 194, 196, 183, 184, 185, 186, 200, 198, 202, 189.
A separate script replayed it against every answer, time and order of commits. The history is kept as `erased-market.txt` beside `SearchTest`.

## Why the checker missed it

The first search placed an unanswered step only where it let a ready step fit, and 198 was not yet ready. Of 15 wider searches, the three that could place 185 there
ran out of their 300,000 positions. The first objection then stood, as though it were proven.

The opposite fault was there too. If the first search gave up, the seed passed, as long as under about 2% of a run did. That was 14 of 3,100 seeds (2,000 plain, 1,100 with expiry).

## The mend

- A history passes only by an order that `Replay` accepts. It is 30 lines with no short cuts, so a mistake in the search cannot excuse a wrong answer.
- An objection comes only from a search that has covered every order.
- A search that gives up fails its seed as `undecided`. The allowance of 2% is gone.

So the search had to stop giving up. Each row adds to those above; changes within a row were not measured apart.

| Search | Seeds given up |
|---|---|
| The old one | 14 of 3,100 |
| Unanswered steps anywhere; precedence worked out beforehand; unseen values count as one; no position that only used more unanswered steps | 10 of the same 3,100. Seed 1817 is solved |
| One of several alike steps; unanswered steps only where something may need them; a quick search first | 0 of those, and 0 of 8,000 more. But 2 of 5,100 with expiry, on a later commit |
| Expiries cost nothing; steps that help the most urgent one come first; three plans in turn | Both solved, and 0 of the 11,100 |

I took the third row for enough. Seed 416 with expiry then stuck near its end, with 109 uncertain steps. I infer that the search had spent a delete early, where an expiry would have done.

Making all successors of a position at once overflowed a heap of 3 GB in the scenario tests. They are now made on demand, and `SlowingStoreTest` takes 3 to 8 s, against about 30 s with the old search, on a busy machine.

`SearchTest` passes the seed's history, rejects it without 185 and with each of six planted faults, and agrees with trying every order on 100,000 small random histories.

## Fresh seeds, at fee2b359

| Option | First seed | Seeds | Failed |
|---|---|---|---|
| None | 3,000,000 | 4,000 | 0 |
| `--feed` | 3,010,000 | 1,500 | 2 |
| `--timers` | 3,020,000 | 1,500 | 0 |
| `--history` | 3,030,000 | 1,500 | 0 |
| `--expiry` | 3,040,000 | 1,500 | 0 |

None was undecided. A seed draws a market with a chance of 15%.

Seeds 3010944 and 3011096 throw in the feeds' checker, `Handled`, which expects every change to have its value before. Each has a transaction of four keys that replaces 307 KB,
which passes the 1 MiB above which [the manual](../../docs/feed.md) says that `before()` is empty. With the checker taught that limit, both seeds pass every check.
