# Transactions: lending, and the order of keys

## The problem

A transfer changes keys with different owners, whole or not at all (P7). The hard case is a guild bank that the whole
fleet pays into: if each transfer holds the bank for one commit, 2 ms, the bank takes 500 a second.

## What was built

The transaction runs at the owner of its most contended key, the *lead*, which `Runner` picks. The other keys are lent to it, and one commit,
conditional on every key's epoch and version, is the only commit point. The lead is never locked, so transfers into one
bank share commits: `hotbank` held 20,000 a second at a p99 of 20 ms with 16 members.

Two simplifications mattered more than any tuning:

- **Every key but the lead is borrowed, even from the same member,** through the same messages. A batch then holds one
  owned key, so batches never merge or wait for each other.
- **The caller lends its own keys ahead,** with the request. A player's deposit is one round trip and a commit.

Moving the cold keys to the bank's owner was the rival. It was not built, because `--policy always-move` already shows
what a move for each call costs: a grant and a claim, two replicated rounds, each way. With 8 members on 8 cores it
failed at 7,000 to 16,000 moves a second, while loans ran at 20,000 a second on 3.3 cores.

## Waiting without deadlock: two versions

| | First (until 2712caa) | Now |
|---|---|---|
| Rule | Try without waiting. On meeting a lent key that sorts earlier, give everything back and start again | Take keys in sorted order. The lead takes its place in that order with a *hold*, which stops it being lent but not written |
| Work for a key with n waiters | Each borrowed again after every loan ahead of it: n² | Each borrows once |
| `trades` at 100,000/s, 4 members on 8 cores, overloaded by a cold JIT | 11,500 loans a second, for under 4,000 transfers | 7,500 loans a second |
| `hotbank` at 20,000/s, write p99, one run each | 51 ms | 13 ms |

The `hotbank` difference is mostly noise between runs, since its bank is never lent. We blamed the collapse of `trades` on
the n² retries, and it collapsed again after the change. The cause was the JIT compiler ([jvm.md](../speed/jvm.md)). The new rule
stayed because it has one message less, and no retry loop.

Borrowing the lead too would have been simpler still. It was rejected on paper: once the bank is lent, every transfer
behind it would borrow it in turn, and it would never get back to sharing commits.

## What the independent check found

When the bank's owner lacks the procedure, as an old build does in a rolling deploy, each caller runs the transaction
itself and borrows the bank. That is exactly the convoy above. With a store that answered in 45 ms, 146 to 314 of 400 writes
succeeded, and the retries of the rest kept one key like that for nine minutes. Now the key moves to a caller that has the
procedure once three loans queue, and a full queue refuses only borrowers (62246f1): 400 of 400.

## Lambdas

The first plan was to run a lambda optimistically and borrow the key after a conflict. But a loan holds the key's reads, and the
hottest bank would, by our estimate, have been held about a quarter of the time. Instead the owner *reserves* the key: it hands over its
newest value, committed or not, and holds other writes for one round trip. Reads go on, and the version check alone gives
safety. Lambdas that wait in one process share a reservation. One key took 60,000 writes a second at a p99 of 14 ms with
4 members, one in 20 of them a lambda, and 150,000 at 32 ms. With 16 members it stops near 120,000.

## What is still slow

A *lent* key takes one transaction for each commit. In `trades` the hottest player is in about 100 transfers a second, and
that set the sustained rate until [such a player led its own transfers](../speed/hot-keys.md). Past that limit, the key's queue refuses borrowers after 150 ms so that they hold nothing else up.

What limits `trades` now is the time of a commit. In the simulation, with 4 members at 224,000 calls a second and one thread each, the write p99 was 18, 45 and 217 ms for synced rounds of up to 6, 10 and 14 ms.
With a thread for each call it was 18, 30 and 51. A busy player's writes change their lead with each deposit, each change waits for the write before it to end (P9), and the busy banks tie those waits together.
We guessed that `RunnerChoice` picked badly, since its table of heat is crowded at that rate. A table 16 times as large, a lower bound for a hot key and a quarter of the weight for remote keys each left the p99 between 25 and 28 ms (8 members, rounds of up to 10 ms).

## A write that starved behind loans

The independent check then found a hot key on which 7,374 retries were still open 90 s after the load had stopped, while
transactions on it went through. A retry's id is old, so it leaves the queue for a look-up. Meanwhile the key was lent, the
returned row replaced the ledger that the look-up was valid for, and the write had to look again, for ever. Only
transactions held their key while they were away; now a look-up does too. `RequestIdTest` has the case, and times out
without the hold.

## A request for a loan that is lost

A request for a loan is not sent again while its lender answers pings, and later transactions that wait for the key share it. So when a cut of 200 ms lost
one answer, and neither side saw a connection fail, two transfers of `UnregisteredTransfersTest` timed out. A third had borrowed the same key meanwhile, and given it back.
The fault is old. It showed once a trickle of transactions [no longer waited for their table's size](../values/large-values.md), which changed the order of their requests.

| Option | Result |
|---|---|
| Send the request again after a second, as other calls are | Not built. A request may rightly wait longer. Its copy would then queue behind its own loan, and the lender would void a slow run for it |
| End the wait when a later try gets the key, and mark that by emptying the list of those that wait | Dropped on reading. A request that was answered first left its list full, so its jobs were resumed twice, and a newer request was forgotten |
| **The same, but only whoever removes that very line ends its wait** | Chosen. The jobs share the try's loan or ask anew. If the old request's loan still comes, it goes back unused |

With no later try, a lost request still costs its transactions their timeout. To mend that, the borrower must be able to ask the lender whether it still has the request.
