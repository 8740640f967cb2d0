# The library batches by itself

**Problem.** `market` held 50,000 contested transfers a second on 32 cores, and batches made by hand reached 446,000. The owner spent 12 µs and 5.6 KB on a transfer, of which the
user's code was 0.8 µs. The aims were 300,000 and then 600,000 a second with a p99 within 25 ms, and 200,000 for `hotbank`, with plain `transact` and every promise kept for each call.

**The floor.** A loop that decodes two values, runs the function, and encodes them and a result takes 0.5 to 0.7 µs. At 600,000 a second the owner's one thread has 1.6 µs a call.

## What was built

1. **Bundles.** What a turn has for one member goes as one message, in which forwards name their sender, procedure, terms and keys once. The owner checks a bundle's terms once.
2. **Series.** A procedure whose keys are free, whose id is new and whose thread's earlier writes have run needs no job. It runs at once and rides on its caller's last job in the same batch.
   Its answer is encoded while it is still in the processor's cache, and all of them leave as one `Responses`. If the batch is given up, each is turned away as a job would be.
3. **Followers.** When one transfer waits for a key, all that its thread sends meanwhile wait for it. They once became jobs, and so a cold key in every 50 calls left few series. They now wait as they came.
4. **Packed receipts.** A busy key keeps its recent receipts in arrays, in their stored form.
5. **Plain fields.** Each new value is read back and compared. A flat record that has been used 20,000 times is compared by one method handle.
6. **A wider window for a market.** See [below](#what-limited-the-rate).

`SeriesWriter` turns no call away. In any doubt, such as a retry, a loan, a timer's run, a look-up, a large value or a function that throws, it leaves the call to the path that knows every case.
Both paths record a call's effects through `Effects`. A lone call is sent unbundled and gets a job, as before.

## Each step's gain

[owner-rig.patch](../attempts/owner-rig.patch) has the rig. In it 16 real members take turns on one thread, with no sockets and a stub for the store, at 300,000 transfers a simulated second.
The machine was busy, so differences under 0.5 µs are noise.

| The owner's cost of one transfer | µs | KB |
|---|---|---|
| Before | 7.9 to 10 | 6.1 |
| Bundles, and a job for each call that is dispatched at once. **Not kept** | 8.3 | 5.5 |
| Bundles, series and followers | 6.6 to 7.2 | 4.9 |
| And packed receipts (about 0.75 less), plain fields (0.65 less) and fewer wrappers around the function | 5.2 | 3.65 |
| The same on a quiet 32-core machine | 3.4 to 3.8 | |
| There, without the padding of [`LimitInlining`](../speed/compilation.md). **Not kept** | 2.9 | |

The first design made each step of a job cheaper, and gained nothing. A job is touched again when its commit lands, milliseconds later, and by then each of its objects is a cache miss.
So the gain is in having no such objects. The padding stays, since it is what lets a new fleet start under load.

| Where the 5.2 µs go, at most | ns |
|---|---|
| Finding the keys, the order, the id and the series, and the receipt | 1,800 |
| The function and its codecs, with the read-back | 930 |
| Building and encoding the commit, at 0.22 keys and 136 B a call | 460 |
| The owner's own calls, as a caller | 350 |
| The jobs that head the series | 290 |
| The commit's landing | 290 |
| Decoding the bundle | 250 |
| Putting idle keys away | 220 |

**Values are still encoded for each call.** To encode a hot value once for a commit would save about 8% with a binary codec, and more with JSON. But a function may change the object that it was given and then throw,
and a value that its codec refuses must fail the call that made it and no other. Both need the bytes from before the call.

## What limited the rate

Halving the owner's cost hardly moved `market`: on 8 cores it still answered 57,000 a second. The owner was not the limit.

A thread could have 256 transactions out on one key, so that few keys would be away on loan. Two thirds of a market's transfers have its hottest key, so that is about 400 calls a member for each round trip.
The rest queued at their caller, `KeyLimit` saw that backlog, and it refused what the owner could have served. In the rig, that is all there is to its refusals. Real processes have [a further cause](#what-stands-in-the-way).
The narrow window now holds only for a transaction that is known to need a loan, and the others have the 1,024 of any write.

A key of unknown owner must count as needing none. When it did not, the market's host held its own calls to the narrow window, and the rig refused 12% of 150,000 calls a second though it could serve 188,000.

## Real processes

**The aims were missed by far.** On 8 cores `market` is back at the 70,000 a second of 0.11.1, but only in half of its runs. [load-steps.patch](../attempts/load-steps.patch) describes the steps. Each cell is one run, in thousands of writes answered a second, with histories unchecked.
Four members and one shard had 8 cores, beside three other such runs. Steps lasted 3 to 5 s, after a warm-up of only 14 s. "Before" is e4574b60, and its runs lost 4 to 20 times as much CPU to other tenants.

| | Offered | Before | After |
|---|---|---|---|
| `market` | 50, 70, 100, 140, 180, 450 | 27, 28, 24, 27, 30, 27 | 37, 34, 43, 39, 37, 50 |
| `market`, JSON | 30, 50, 80, 120, 240 | 29, 28, 35, 30, 34 | 29, 50, 20, 66, 34 |
| `market`, a round trip of 9 ms | 15, 30, 60, 120 | 14, 11, 18, 18 | 14, 18, 19, 13 |
| `market`, PostgreSQL | 15, 30, 50, 100 | 15, 15, 22, 22 | 15, 24, 21, 14 |
| `hotkey` | 90, 130, 180, 450 | 42, 43, 69, 58 | 90, 78, 68, 101 |
| `hotbank` | 40, 60, 90, 200 | 19, 18, 18, 22 | 27, 31, 38, 32 |
| `trades`, whose reads rose too | 150, 250, 350, 450 calls | 18, 21, 23, 32 | 21, 20, 27, 35 |
| `market`, 16 members on 32 cores | 100, 150, 200, 300, 600 | | 56, 79, 50, 34, 46 |

No call on a quiet key failed in `market`, `hotkey` or `hotbank`. Three cells of overload are over 10% worse, and steps of one run differ by as much. Blocking calls were not measured.
An earlier run, without the wider window and with a warm-up of 20 s, held 50,000 in `market` with a p99 of 25 ms, and answered 45,000 to 64,000 above that. `hotkey` held 129,000 there, and `hotbank` on 32 cores 74,000 with a p99 of 303 ms.
A window of 4,096 writes, and four times the patience for busy keys, each answered between 25,000 and 81,000, so neither was kept.

The two windows then ran side by side, four times each, after a warm-up of 24 s and in steps of 5 s. Where 70,000 were held, the p99 was 22 to 40 ms.

| `market` on 8 cores, offered | 50 | 70 | 100 | 210 |
|---|---|---|---|---|
| 256 for every transaction | 50, 25, 50, 50 | 60, 33, 70, 70 | 45, 31, 60, 55 | 43, 34, 45, 48 |
| **256 only for a loan** | 50, 50, 50, 44 | 53, 70, 70, 48 | 54, 46, 82, 48 | 50, 43, 61, 60 |

So the wider window answers about a quarter more under overload, and does nothing for the best rate. At 3 times that rate 61 to 87% of it is kept, where the aim was 90%.

## What stands in the way

[A later entry](backlogs.md) explains the refusals and the fall in the rate, and has loans run in series.

- **Calls are refused while the median answer takes 11 to 20 ms, and the cause is not known.** The rig looked like that when one member alone was held back, so print the refusals of each member first.
- With 16 members the rate falls from 79,000 to under 50,000 as more is offered. The owner's thread then runs 84% of the time, which includes its polling. That profile was not kept.
  One write that is turned away takes its thread's whole window back, so count those, and the share of calls that run in a series.
- A key that is new to the market is claimed, or found at another member, while its thread's later transfers wait. In the rig a market that starts from nothing needs 2 s to reach its rate.
- A busy key's lane narrows for any queue time over 10 ms, also if fewer calls would not shorten it. At a delay of 40 ms it allows 200 calls. By that arithmetic, and not by a test, this is why hot keys collapse when other tenants take CPU.
- A transfer with a loan has a job, so `hotbank` gains only from bundles, receipts and plain fields. It costs 6.5 µs and 5.3 KB in the rig, spread over the loan's row, its commit and its return.
- At 3.4 µs a call one thread ends near 300,000 a second. Twice that needs the function and its codecs on other threads.

## Planted mistakes

| Mistake in a series | `SeriesTest` | 80 seeds |
|---|---|---|
| A repeat runs again | Noticed | Noticed |
| A call passes its thread's earlier one | Noticed | Noticed |
| It leaves no receipt | Noticed | Noticed |
| It runs on a key that is lent, leaving or has a queue | | Noticed |
| Its calls are answered though their job is not | | Noticed |
| They are turned away without their doubt | Noticed, by a test added for it | |
| A call runs after its time | Noticed, by a test added for it | |
| It follows an earlier write that has run, without a check that they share a chain | | |
| A lambda that it has voided is still awaited | | |

The last only costs time. No case is known in which the check before it decides.
