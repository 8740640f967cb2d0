# A market's host takes every key

## The problem

`market-flat` (Zipf 1.1, 100,000 keys) had fallen from 22,000 to 32,000 transfers a second to 9,000 to 18,000, and [the gate's settings did not explain it](../overload/gate.md). A study of 0.11.1 had found placement to be its first limit:
with all keys pinned at one owner it held 45,000 where it otherwise held 16,000.

The lab showed 6,000 to 8,000 loans a second, one for every two or three transfers. By P9 a loan holds up all later transfers of its thread that share a key with it, and in a market that is nearly all of them. There were three causes.

- A key was invited only after two loans within a few seconds. In a flat market most keys are never used that often.
- A caller took every free key that it paired with a hot one. That is right for a player who pays into a bank, and scatters a market. It also cost each caller a question to the directory for each key.
- A member kept at most 32,768 invited keys.

The fall itself was not bisected, since the new design removes the loans through which any of the suspects would act.

## Options

| Option | Verdict |
|---|---|
| One home for each table | It takes players from their processes, and joins separate markets. Not built |
| Every owner invites at the first loan | Transfers among evenly used keys would move a key with each call. Not built |
| Each caller judges whether its keys are its own | It cannot tell a free key from a market's, and its hints go stale. The host would have to judge again. Not built |
| **The host judges, and tells its callers** | Chosen (`Markets`) |

A member hosts a table's market if its transactions in busy company bring 256 keys of that table within a second, and at most a quarter of those were lent by their callers. It then takes free keys itself, and invites others at their first loan.
It tells each caller once a second. A caller then takes no free key of that table for a transaction, and guesses that the host has it. Three quarters of the memory cap replace the fixed limit.
A host ignores another's first invitation, so two markets do not pass their shared rare keys back and forth.

## What each change gains

The simulation, with 9,600 keys, Zipf 1.1 and 1,500 transfers a second from each member. These are loans in the fifth second, one seed each:

| | 16 members, keys spread | 16, keys free | 4, keys free |
|---|---|---|---|
| Transfers | 24,000 | 24,000 | 6,000 |
| Before | 3,791 | 2,982 | 1,712 |
| A first invitation counts as two uses | 1,465 | 166 | 268 |
| **As three,** which outweighs the call that took the key | 603 | Ended in the first second, by refusals | 209 |

**The first second was slow too.** The ten busiest keys took up to 650 ms to meet, and the gate refused calls meanwhile. Each call that a key led voted for it to stay, even one that had to borrow from a third member.
For the second busiest key those votes about equalled its invitations. Eight seeds, with 4 to 16 members:

| | Seeds with refused calls | Median of the seeds' p50 and p99, ms |
|---|---|---|
| Before | 3 | 141, 486 |
| A key draws others by its own calls, before it has any company | 6 | 189, 569 |
| **A transaction that borrowed from a third member takes its vote back** | 0 | 31, 250 |
| Both | 1 | 21, 274 |

I had expected the first to be the cure. It was dropped.

**Under `ALWAYS_MOVE`** a read or a command moved a market's key whenever it was not lent at that moment. In `SmallMarketTest` the keys then took over ten seconds to meet, or never did, in 6 seeds of 20.
A key now remembers that transactions have asked for it, and all 20 meet within five. Counting a loan for more on a slow store added nothing, and was dropped.

## Real processes

    ./leasehold lab sweep market-flat --members 4 --shards 1 --keys 100000 --rate 14000 --warm-up 24 --seconds 4 --rates 24000,32000,48000,64000

Three runs of each, in turn, on 8 cores of an EPYC whose other 24 ran other workloads. Other tenants took up to 8% of the machine, least in the last pair. No run had a violation.
"After" is 3a698e15, which has this and [the check of names](../calls/names-in-the-commit.md), and not yet the batches of calls.

| Offered | Thousands answered, 6eb7d3fb | After | Write p99 after, ms | Loans a second, before | After |
|---|---|---|---|---|---|
| 24,000 | 16, 16, 18 | 24, 24, 24 | 56, 291, 24 | 6,100 to 8,000 | 93 to 436 |
| 32,000 | 13, 18, 18 | 32, 32, 32 | 311, 664, 34 | 6,100 to 7,400 | 71 to 306 |
| 48,000 | 4, 13, 11 | 29, 32, 42 | Calls fail | | |
| 64,000 | 8, 6, 14 | 36, 21, 36 | Calls fail | | |

## What stands in the way

The target of 100,000 on 32 cores was not measured. With the loans gone, the limit should be the host's thread, which now [wakes and stows](../speed/one-member.md) most keys that it writes.
With two shards about one transfer in eight still gets a commit of its own in the simulation. `markets` and `market-shifting` were run only there.
A market that fills three quarters of its host's memory goes back to loans for the rest.
