# Forward or move

## The problem

A call at a process that does not own the key can be forwarded, for one round trip, or can move the key, for a grant and
a claim. A player who has moved needs the move. A guild bank shared by 50 processes must never bounce.

## Measured

8 members, 200,000 keys, one shard, on one 8-core machine for each workload; one 20 s run each, the policies in turn. The
machines' host was crowded, so the latencies are high throughout and only the comparison counts.

| Workload, rate | Policy | Errors | Read p99 | Write p99 | Local reads | Moves a second |
|---|---|---|---|---|---|---|
| `pingpong`, 60,000/s | adaptive | 0 | 26 ms | 71 ms | 47% | 0.8 |
| | never | 0 | 24 ms | 60 ms | 47% | 0 |
| | always | 35,179 | 408 ms | failed | 40% | 9,214 |
| `roaming`, 80,000/s | adaptive | 0 | 52 ms | 125 ms | 61% | 351 |
| | never | 0 | 105 ms | 213 ms | 43% | 0 |
| | always | 11,648 | 463 ms | failed | 60% | 7,323 |
| `unsticky`, 40,000/s | adaptive | 0 | 21 ms | 49 ms | 13% | 0.1 |
| | never | 0 | 26 ms | 56 ms | 13% | 0 |
| | always | 42,492 | 211 ms | failed | 9% | 16,057 |

On `roaming`, the adaptive policy gets as many local reads as always moving, with a twentieth of the moves. The hottest
key did not move in any adaptive run. These are fixed rates; [the sustained ones](../releases/figures-0.3.0.md#the-policies-compared) were searched for later.

## The rules

We began with two rules (`Traffic`): a majority vote that follows a player within 12 calls, and counts over a window
for a largest sharer that has no majority. Three things were added.

- **The vote's bar rises with recent calls from others.** The vote assumed that callers arrive one by one. Real callers come
  in bursts: at 200,000 calls a second, one process's millisecond is a run of 12, enough to win the vote. The bar is 12 plus
  the calls from others in the last second or so, and that count travels with the key. Bursts of 50 from 2 or 16 processes
  now move a key at most three times (`TrafficTest`), and a player's quiet key is not slowed.
- **Four counters, not one for each caller** (Misra and Gries), made only once a key has had 12 remote calls.
- **Load.** Each forward says how many calls its sender serves. An owner sheds a shared key to a caller that would still be
  clearly less busy, a quarter of its load a second at most.

Learning for each table was not built. It would move a roaming player's key sooner, but most such keys get fewer than 12
calls before the player moves again, so the move would not pay; `always` shows that it gains no local reads. A game that
knows better calls `prefer`.

## What overload showed

The rules held for steady traffic, and failed for a key that was behind: [`hotkey`](../speed/hot-keys.md) past its limit moved 15 times in 14 s. The owner's own
calls were counted in a byte that stopped at 100, and a turn brought thousands. A new owner also counted the calls that piled up while it
loaded the key, and passed the key on after 12. Calls behind a load or a backlog now count for nobody (aa63a75).

After any pause, the rule for load shed the one key that was all of the load. It compared the key's rate, over a stretch with the
pause in it, with the load of the last second. It now takes the key's share of the calls in one stretch (7c6b19f).

## A move costs more than twelve forwards

On `roaming` with 4 members, the default saved 31 forwards for each move, and still used more CPU than never moving: the coordinators took
1.1 cores against 0.3. Moves came one by one, and each had a synced log entry to itself. Raising the bar would have broken the 20 calls within which
a player is followed. Instead all owners hand over at the same multiples of 50 ms of the wall clock, and a key that is called again before then leaves at once (69f72d2).
Write p99 in ms and cores, in alternate steps of one run on 8 cores:

| Offered | One by one | In rounds |
|---|---|---|
| 200,000 | 14, 12; 6.0 cores | 9.2, 10; 5.4 cores |
| 250,000 | 18, 16; 6.0 | 13, 16; 5.8 |
| 300,000 | 28, 24; 6.3 | 14, 26; 6.1 |

With 8 members the machine was saturated, and the steps showed no difference.

## Sweeps that measured the disk

A sweep keeps its records in `/dev/shm` only if there is ample room, and otherwise puts them on the servers' disk without saying so. From `--rate 250000`, 16 GiB is too little.
The first sweeps of 0.3.0 ran so, with a gigabyte of dirty pages. Rates that held for 5 s then failed over 30 s, with write p99s of hundreds of milliseconds.
Both workloads were started again with 28 GiB; `unsticky`, from 100,000, had fitted. Thousands a second, where a dash held no rate:

| Records on disk | `pingpong`, `adaptive` | `never-move` | `roaming`, `adaptive` | `never-move` |
|---|---|---|---|---|
| 0.3.0 | –, 333 | –, – | 333, 333, 302 | 302, 293, 281 |

The sweeps of 69f72d2 used the same command, so they probably had this fault too. They gave 107% on `pingpong` (78% in the first five pairs of nine), 114% on `roaming` and 96% on `unsticky`.

The second set gave 86% on `pingpong`. Its six pairs were fixed beforehand, and none was added. One machine's rates fell from 689 to 187 within a pair, and stayed at 237 for both
policies; the median of the pairs' own ratios is 94%. At 250,000 a second the default used a median of 4.6 cores, and `never-move` 4.5. So the sweeps cannot tell a small real cost from noise.

## Nothing for `unsticky`

With 4 members an operation costs 0.76 forwards and 0.02 to 0.06 look-ups at the directory. With 8, system calls were over a third of the engines' time. A computed home could
save only the look-ups, and only after a move for each key. Sharing a forward among one turn's reads of a key would save about 5% of reads, by arithmetic. Neither was built.

## Hints

A hint is one `int`: a fingerprint of the key, the owner's index and a use count. It keeps no key, since a wrong hint costs
only a redirect. A map of keys would have taken about 150 B for each, all of it for the collector to trace.
