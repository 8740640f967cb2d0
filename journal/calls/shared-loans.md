# Shared loans: two hot keys, and many keys at once

## The problem

A transaction runs at the owner of one key, its *lead*, and borrows the rest ([transactions](transactions.md)). Transactions on the
lead shared commits, but each loan served one transaction. Three things followed from that.

- Transfers between two hot keys took one commit each: `twobanks` achieved 440 a second, whatever was offered.
- One thread's writes to a key now keep their order (P9). A deposit whose player was still lent for the deposit before waited a commit
  and a round trip, and so did every later deposit of that thread. `hotbank` collapsed between 20,000 and 50,000 a second.
- Keys were borrowed one after another, so 16 keys could not finish over a 45 ms round trip.

## Sharing

| Option | Why not |
|---|---|
| Move both keys to one owner, and give them one batch | Batches of two keys must merge and split. It does nothing under `NEVER_MOVE`, or for a player who should stay home |
| Share a loan within one batch | Enough for two banks. But a thread's deposits that come during the commit must each wait for a new loan, in their order, so the waits add up |
| **Share a loan along the lead's chain of commits** | Chosen |

The first two were rejected on paper. A shared loan is a second draft beside the lead's, sealed into the same commits. The lender sees one loan that ends
with a row some versions on, so an owner of 0.3.0 lends as before. Once calls wait for it at the lender, a loan takes on transactions for two commits or 50 ms
in all; otherwise for 300 ms. Transactions that wait for one key share one request. Those that have joined a loan may be slow: five that took 250 ms each outlasted
the lender's second, and ran twice. So no transaction starts on a used loan that is 500 ms old.

Moving the keys together then only saves the loan's round trip. The borrower tells the lender how many more of a loan's transactions came from others than from the lender,
and those count as its calls in the usual vote. A player's own deposits count for nothing, so the player stays home.
Members pick the same lead for keys that they use equally often by the keys' order.

## What each change gained

Sweeps of 8 s a rate, 4 members and one shard of three replicas on 8 cores, as shipped, one run each, on a machine whose other cores and disk were busy.

    ./leasehold lab sweep twobanks --members 4 --keys 20000 --shards 1 --warm-up 25 --rates 30000,60000,100000

| Change | `twobanks` | `hotbank` |
|---|---|---|
| Before (c6015be) | 440/s achieved | 20,000/s at p99 9 ms; collapses at 50,000 |
| Shared loans (c62a602) | 20,000/s at p99 14 ms; 25,000 achieved of 100,000 | 50,000/s at p99 26 ms |
| Look-ups side by side (faccc49) | 60,000/s at p99 64 ms; once behind, stays at 24,000 | |
| Loans remember the archive, and ended writes are remembered | 60,000/s at p99 13 ms; 100,000 achieved at p50 0.9 s | 90,000 achieved, with 2 GiB heaps |

**The state that never recovered** had 7 loans a second and an engine that was mostly idle. We first blamed the callers' own ids, one write in 20, and
made their look-ups overlap. The cause was wider. Each new loan decoded the guest's ledger afresh, which says only "receipts up to this time may be archived".
Any transfer that had queued for longer than one loan was older than that mark, under the library's id too. So each went to the store, and P9 made
one thread's look-ups serial: 4 threads at 150 µs are 24,000 a second. A busy loan now hands what it knew to the next loan of the same version.

**Two to three writes in a hundred were turned away** at low rates, because the write before them had been answered while they were on their way. Each
took all later writes of its thread with it. The owner now keeps the numbers of 1,024 writes that have just ended. A thread also has at most 1,024 out on one key.

**Every loan at first ended after two commits.** With 8 members `hotbank` then achieved only 54,000 a second, on 4.4 of 8 cores. Each end of a busy player's loan
stops that thread's later deposits for a commit and a round trip, and with dozens of busy players one is always ending. Now the lender says when it wants the key back.
In the simulation, where CPU is free, one thread that deposits 20,000 times a second from 400 skewed players went from a median of 43 ms to 13 ms.
That change was not measured on real processes.

**The bank moved while it was swamped.** Its backlog was counted in its queue, and these jobs waited elsewhere, for loans and for each other.

What remains is the bank's one engine thread, at about 10 µs a deposit, spread evenly: a quarter to run and check it, a quarter to read it, a sixth to seal it and an eighth to
give the loan back. The store's time for a commit of many keys adds to each cycle, since a key has one commit out at a time. 300,000 a second needs that work on several threads.

Reads of a lead wait for a commit that holds loans, so in `trades` a busy bank's reads take as long as a write. Showing the old value meanwhile would need every claim to wait as a direct read
does. That was not built.

Starting Flight Recorder in a running member made it compile everything again, and the first profile showed only that. Record from the start.

Before that last change, `trades` with 4 members and 200,000 keys held 120,000 a second at a read p99 of 8 ms and a write p99 of 23 ms on the 8 cores. It achieved 200,000 at 21 and 58 ms.

## Many keys at once

| Option | Why not |
|---|---|
| Ask for all, and break cycles by a timeout | Each conflict costs the timeout, and requests that nobody wants any more each hold a key for a round trip |
| Wait-die | Needs ages at the lenders, and a transaction that dies starts from nothing |
| **Try all without waiting; after a refusal, wait for the first in order and try the rest again** | Chosen. The sorted prefix only grows, and with no conflict it is one round trip |

In the simulation, with every link at 100 ms and nothing looked up before, 2, 16 and 64 keys all take 0.7 to 0.9 s (four seeds each). Most of that is finding owners and the commit across shards.
At first they took up to 1.9 s. A lender took its key back after 100 ms of quiet, before its own ping could be answered, so the borrower now speaks up unasked. And a
transaction gave its keys back after 200 ms although it waited for no one.

**Order within a thread can close a cycle** that the order of keys does not see: a transaction holds a key while it waits for its thread's earlier one. With 24 overlapping
transactions of 16 keys that cost two timeouts, 614 ms in all against 151 ms now. Wide transactions now wait for their turn with no loans. Transfers keep their one loan, or `hotbank` would
borrow in series, and give it back if the lead is in demand. What remains needs two transfers of one thread and a third between the same two players, and costs 200 ms.

## Rules taken out

Each was removed alone, and the simulation run until it failed.

| Rule | First seed that failed |
|---|---|
| A loan is shared only on one lead | 23: a request landed twice |
| An abandoned batch ends its loans, whoever still has them | 735: a request landed twice |
| A loan ends with the value that landed, not the newest | 9: a value that nobody wrote |
| A loan that ends after a commit carries that commit's row | 438, with every seed crowded by transfers: a stale read |
| Only a write with an outcome counts as ended | 69: P9 |
| `outcomeOf` waits as a direct read does | 228: a stale read |

One rule needs [a scenario](../bugs/checks-that-could-not-fail.md): that a waiting transaction lets go of a loan which has ended. 4,000 seeds pass without it, since its commit then
carries a stale epoch or version in all but a narrow race. Reaching the rarer rules took seeds with almost nothing but transfers between two keys, and a tenth now are.
Those also found two keys that did not fit in a member's memory and evicted each other for ever, while their transfer waited for the one that sorts first.

## Cycles through a thread's order

Bursts of transfers among a few hundred contended keys were slow. A transfer that waited for its thread's earlier write kept its loan meanwhile, outside the order of keys, so cycles formed, and only a timer of 200 ms ended each.
It now keeps the loan only until the lender asks for it. The timers that take keys back also ran for loans that nobody waited for, which under overload only made more work; they now run only while a call waits.
`SharedLoansTest` has both scenes. Its gain is in the table below.

## Chains of held keys

That left a burst three times as slow from many threads as from one. There was no cycle and no timer in it. A transfer whose other key sorts later *held* its lead while it waited, so the lead could not be lent until all
of its own transfers had their loans, and those keys not until theirs had. The burst was served as a wave, from the last key in the order to the first, while most keys stood idle. One thread hid this, because its order lets few transfers out at once.

Now a transfer waits with no hold. If its lead has been lent by the time that the loan comes, it gives the loan back and queues again. After three such waits it holds the lead as before, so none starves. No message changed.

The table has the milliseconds until 4,000 transfers, started at once between random keys by 8 members, have all ended. It is the simulation, with two shards, a synced round of 0.1 to 1 ms and no stalls: three bursts each.

| 300 keys | 1 thread a member | 64 threads | Loans, with 64 |
|---|---|---|---|
| Before cycles were ended (fbd2a21) | 937 to 1,125 | 641 to 911 | 4,700 |
| Cycles end at once (ab1f5f7) | 110 to 120 | 380 to 406 | 4,100 |
| A transfer that has its loan passes the lead's borrowers | 98 to 112 | 317 to 332 | 4,000 |
| One wait with no hold | 100 to 108 | 180 to 203 | 5,000 |
| **Three** | 92 to 101 | 106 to 113 | 6,800 |
| Three, and ask again at once instead of queueing | 102 | 117 to 133 | 7,000 |
| Three, and every transfer queues at its lead before it asks | 90 to 104 | 91 to 96 | 6,600 |
| Never hold | 92 to 97 | 100 to 109 | 8,300 |

Never holding has no bound on a transfer's wait. Queueing first gains little more, and would put a hot lead's queue and the loan's round trip in a row.
With 64 threads, three waits took 30 keys from 1,200 ms to 425, 100 keys from 930 to 345, and 1,000 keys from 97 to 40. Traffic like `trades` hardly changed: its write p99 went from 19.7 ms to 18.4, with rounds of up to 6 ms.


## A lead that is borrowed too

A transaction that its lead's owner has not registered runs at its caller, which borrows every key. Each had a commit to itself, and each of a thread's waited for the one before.
Seeds 32037129 and 36168786 showed such lines outlasting the timeout with no fault. Every rolling deploy that adds a transaction can meet this.

| Option | Outcome |
|---|---|
| Run it on a key that its caller serves, carrying its code | The sketch that those seeds left. Not built: in one of them three members use two keys, so one member never serves either |
| Share among transactions with the same keys | Not built. The other seed has five keys, in mixed pairs around a hot one |
| One chain of commits for all such transactions of a member | Not built. One shard that is down would stop them all |
| **A chain for each lead, as if it were owned** | Chosen. The rules for sharing loans and for a thread's order apply as they are, and no message changed |

A write that waits behind such a transaction joins it without asking the owner, but only if it began before the owner was last asked. Otherwise a busy thread would never learn that the owner has been upgraded.
The rule that sent a refused transaction to a key of its caller's is gone.

`UnregisteredTransfersTest` starts 300 transfers in 300 ms, from three members, between one key and four others, with a store that takes 20 ms. Each figure is one deterministic run.

| | A thread for each member | 100 threads | One in four has an old id |
|---|---|---|---|
| Before | 127 succeed | 132 succeed | 106 succeed |
| A chain, in which a transfer waits for its turn before it borrows | 517 ms, 26 commits | 431 ms, 23 | 225 succeed |
| It borrows first, and looks its id up meanwhile | 463 ms, 24 | the same | 3,042 ms, 128 |
| **A loan also serves all that had waited for it** | the same | the same | 950 ms, 42 |
| For comparison, a registered transfer | 337 ms, 19 | 337 ms, 19 | 352 ms, 20 |

Members still take turns at the lead, two commits each, so the key still moves to a member that has the procedure.
Two things had rested on a commit for each. A repeat was answered from its receipt at once, which may now be in a batch that has not landed. And code that ran aside found its keys unchanged; now it runs aside only once.
Both seeds pass with this member, which proves little, since any change moves a seed's course. So do 6,000 fresh ones in which half or all of the members lack the procedures, and most calls are transfers in three of five.

## A lost request for a loan

A request was never sent twice, since the first copy's loan would be dropped, and stall its key. So a lost one was awaited until the deadline.
After a second a new request now goes out, and the first stays open. The first loan to come is used, and any other is given back. No message changed. `LostLoanTest` has the cases.

## Two banks on a slow store

With `maxInFlight` at 1,000 and a store of 600 ms, 60 to 63% of `TwoBanksTest`'s transfers were answered. The owner had room for twice its own limit in jobs, but four members each have that limit, and slow calls are sent again.
It refused 132,000 forwards for 20,000 calls. That count is gone: jobs count by their bytes, with 512 for each. 99 to 100% are answered.

## A dead lender holds up a thread

A transfer with a dead member's key waits for that lease to end, since the member might still show the old value. P9 puts its thread's later writes to its other key behind it.
So either those wait, or the transfer fails though it would have succeeded. A lender that has only paused for 300 ms looks the same, so they wait.
In the simulation, with 16 members of one thread and 3,000 writes a second like `trades`, one member was killed. In the worst second, 9 to 14% of the writes that needed none of its keys took over 200 ms. One failed in three runs.

## Transfers while one of two shards is down

The same load, with one shard paused for 10 s, in three runs. The goal was that writes which need only the other shard neither fail nor slow down. **It is missed.** The table has the share of those writes.

| | Failed, first 3 s | Over 200 ms, tenth second | Failed in all, of about 12,000 |
|---|---|---|---|
| Before | 46 to 56% | 59 to 61% | 2,760 to 3,070 |
| An unsent transaction makes way for its thread's next write | 43 to 56% | 3 to 7% | 2,270 to 2,630 |

A transaction that waited for the dead shard held up its thread's writes to its other key, and those held up more. It now ends as not applied once the store has been silent for 2 s and such a write comes.
The cost is that it would have succeeded if the shard had come back within its timeout.
The first seconds' failures probably come from transactions that were sent before the outage was known, and hold loans and places in their threads' order. They were [traced later](../bugs/outage-passes-for-slow-store.md).
