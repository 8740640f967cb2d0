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
key did not move in any adaptive run. These are fixed rates: the sustained rate of each policy was not searched for.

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

## Hints

A hint is one `int`: a fingerprint of the key, the owner's index and a use count. It keeps no key, since a wrong hint costs
only a redirect. A map of keys would have taken about 150 B for each, all of it for the collector to trace.
