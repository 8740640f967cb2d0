# A hot key that starved in a slow fleet

## The problem

With 400 members on 32 cores, [the independent check](../releases/independent-check.md#found) saw its hottest key answer 6 writes a
second of 400. The guess there was that turns went to calls too old to finish.

## What it was

`./leasehold audit --shards 3 --members 100 --rate 2000 --seed 7003` shows the same on 8 cores. A scratch build logged all
that happened to the hottest key. In 131 s it was **fenced 93 times**, while only 102 loans ended normally. Of 26,000
calls, 70% were sent away by a fence or a move, 15% expired, and 5% were served.

Fifty of the fences were for a borrower that had been quiet for 100 ms. On a starved machine that is an ordinary
round trip, and the ping that would have cleared the borrower was not even sent until 40 ms plus a usual pong had passed.
Forty more were rejected commits, which is what becomes of a commit when one of its lenders fences. So the guess was the lesser cause.

The simulation has no CPU, but a delay on every message between members does as well. It also showed that with only 10 ms each
way a transaction of 16 keys could **never** finish: it gave all of its keys back after 200 ms.

## What changed (2cce9f9)

- A lender's and a job's patience grow with the time that pongs take.
- A job's 200 ms count from its latest key. Two thirds of a lender's second bound the whole.
- Other calls pass the waiting borrowers, so a write waits for one loan and not for all that are ahead of it.
- A request for a loan outlasts its job. A loan that came just too late was never given back, and stalled its key for a second.
- A lost reservation is asked for again, and the owner drops that member's earlier request.

Calls on the hottest key that got an answer, of those made. 60 simulated members, 67 writes a second, 60 ms each way:

| | Commands | Transfers | Lambdas | Wider transactions |
|---|---|---|---|---|
| Before | 92 of 253 | 97 of 250 | 4 of 70 | 7 of 170 |
| After | 276 of 276 | 234 of 246 | 29 of 57 | 96 of 197 |

`HotKeyTest` keeps that case. In the audit on 8 cores, faults and retries included:

| Build | Commands | Transfers | Requests waiting for a retry | Ended unknown, all keys | Late calls |
|---|---|---|---|---|---|
| 0.2.0, three runs | 18%, 9%, 22% | 11%, 4%, 12% | about 400, 2,700, 700 | 20,430; 103,006; 24,656 | 4, 35, 8 |
| 2cce9f9 | 60% | 42% | 11 to 68 | 2,531 | 2 |
| 77e5434 | 65% | 42% | 1 to 153 | 3,037 | 0 |

The run with 400 members on 32 cores was not repeated for this page.

## What did not help

Refusing a borrower once the queue's length times the usual loan passed 400 ms seemed the obvious cure for calls that
grow old in a queue. The simulation then failed a transfer with no fault but a slow store (seed 1795). Limits of 400 ms,
1 s, 1.5 s and none answered 80 of 159, 111 of 192, 95 of 186 and 96 of 197 wide transactions, so the rule went (599f544).

## What remains

A transaction borrows its keys one after another, so one of 16 keys still cannot finish if a round trip takes over about 45 ms.
Asking for all at once would mend that, at the price of loans that must be given back; it was not built.

The late calls that were looked at came while the whole fleet restarted, at a load average near 100, and on cold keys as well as
hot ones. They are [finding 3](../releases/independent-check.md#found), and nothing here was aimed at them.
