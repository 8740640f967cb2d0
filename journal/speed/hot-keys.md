# What limits one hot key

## The problem

On 0.2.0 `hotbank` missed 35,000 transfers a second, `hotkey` collapsed at 250,000 writes, and `trades` stopped at its busiest players.

All runs here are on 8-core virtual machines whose speed changed by up to a factor of two within minutes. Where it could, a scratch build
switched between two designs from one step of a run to the next. It also logged the hot key's commits, look-ups and moves, and its owner's CPU.

## `trades`: the wrong key was lent

A lent key takes one transaction for each commit. Letting loans share commits was dropped on paper, since a busy player's
transfers go to many different members. But the caller was lending its own busy player to the owner of a quiet one, only because that
key was elsewhere. Borrowing the quiet one takes the same round trip.

So `Runner` now counts the process's transactions by key, in 32 KiB, and leads with its own key if that is over 16 times as hot as
the other (9b0aa17). It cannot know how many members use a remote key; if it guesses wrong and the loan is refused, the transfer goes to
that key after all. No message changed. Write p99 in ms, or errors, with 8 members and 100,000 keys, in alternate runs:

| Offered | Own key always lent | Own key leads if hotter |
|---|---|---|
| 60,000 | 25; 34 | 24; 36 |
| 80,000 | 44; 67 | 28; 53 |
| 100,000 | 562; 335 errors | 38; 32 |
| 120,000 | 476; 1,534 errors | 40; 52 |
| 150,000 | 3,272; 5,441 errors | 56; 74 |

That removes the limit of the busy players. These machines miss 25 ms for want of CPU before it, so it shows no higher sustained rate.

## `hotbank`: a wrong guess

A commit took about 3 ms plus 25 µs for each transfer in it, and the next one waited. That predicts a wall at 40,000 a second, and
overlapping commits should remove it. It was built (2a4581e): up to three out at once, each on the version before it, and
sent again if it overtook that one. Write p99 in ms, with 4 members and 2 shards, in alternate steps of one run:

| Offered | One commit at a time | Overlapping |
|---|---|---|
| 20,000 | 11 | 10 |
| 25,000 | 13; 20 | 20; 15 |
| 30,000 | 37; 92 | 66; 38 |
| 35,000 | 36; 43 | 80; 42 |
| 40,000 | 154 | 258 |
| Cores at 25,000 | 3.3; 3.7 | 4.8; 4.7 |

It gained nothing, for a core more, and was taken out. **The limit is the owner's one thread**, which was 78% busy at 28,000 a second: it
decodes, runs, seals and sends back every payer's row. In its profile no function of ours had over 3%. In two runs each, 0.2.0 had a p99 of 16 and 45 ms at
30,000 and this release 12 and 21; at 35,000 they had 29 and 24, against 31 and 34. So nothing was gained, and 50,000 was not reached.

## `hotkey`: five ways to collapse

The owner's thread is the limit here too, at 5 to 7 µs a write. But a key that fell behind did not just queue:

| What happened | Seen as | Now |
|---|---|---|
| Two full batches of receipts overflowed the row into the archive | 17,000 look-ups and 20,000 conflicts a second | The last few commits' small receipts get room on top (9b49ad4) |
| Each member's lambdas waited for the whole backlog, one member after another | Reservations waited up to 1.3 s | Writes pass them only after 5 ms of holding (9b49ad4) |
| A write that was older than the cache of receipts needed a look-up | Up to 110,000 look-ups a second | A Bloom filter of the dropped ids: mostly under 2,000 (d014c29) |
| The key bounced: its owner's calls were counted only up to 100 a turn, and calls that had piled up came in runs from one member | 15 moves in 14 s | [It stays](../ownership/forward-or-move.md#what-overload-showed) (aa63a75) |
| The new `Pacer` took an owner's refusal for a quick answer, and opened its window | 8,000 to 18,000 served, of 250,000 or more offered | 128,000 to 141,000 (77e5434) |

Refusing writes once a key's queue was 500 ms old (76d66a3) helped a little until the last of these was mended, then not at all, and went.

Thousands of writes served a second, with the p99 in ms if none failed. 4 members, two runs each, 10 s a step:

| Offered | 0.2.0 | 77e5434 |
|---|---|---|
| 140 | all (7); all (19) | all (6); all (54) |
| 170 | 157; 120 | all (11); 166 |
| 200 | 135; 134 | all (93); 168 |
| 250 | 142; 146 | 177; 168 |

With 8 members, 0.2.0 had served 12,000 of 250,000; that was not run again. 200,000 within 25 ms was not reached on these machines.

## `hotbank` again: where 15 µs go

The target was 150,000 transfers a second, which leaves the owner's thread 6.6 µs for each. **It was not reached.** All runs were on a machine whose other cores were busy, and the same code took 6 to 14 µs from one half second or run to the next.

The owner's engine thread, with 4 members at 40,000 a second (f9f6748, one run, async-profiler):

| Share | Work |
|---|---|
| 12% | The user's code, its codec and the check that values read back |
| 25% | Admitting the job, its order, receipts and look-ups |
| 14% | Sealing the rows, and encoding the commit |
| 13% | Answering, and giving the loans back |
| 13% | Sockets, and decoding messages |
| 3% | Taking in the loan |
| 13% | The owner's own quarter of the callers |

The rest is scattered, and no method but the write to the socket has 3%. The shard's leader spends about 5 µs on each row, and a key has one commit out at a time, so that time and the owner's sealing and answering are in a row.
The roofline is the user's code at 1.8 µs, or 550,000 a second, and the leader's thread at 200,000 to 300,000. Transfers between two keys that one member has run at 240,000 a second, callers included. So the cost is that of a new key
in each transfer, and it is spread over everything.

These were timed on the owner's thread, with three members calling over loopback and a store that answers at once. The variants ran at the same time, twice; each figure is the median of 24 or 30 half seconds.

| Design | µs a transfer | Allocated | Outcome |
|---|---|---|---|
| As it is | 9.4; 10.7 | 11.2 KB | |
| Give the loan back as a patch (c6fde8e) | 9.0; 10.8 | 9.8 KB | Taken back |
| And run a transfer as it arrives, with no hold, into a ledger buffer of the right size (c6fde8e) | 9.5; 10.0 | 9.3 KB | Taken back. We had guessed that time followed allocation |
| Move the cold side to the hot key's owner, with the moves free and the callers there too | 16.0, against 10.1 | 9.6 KB | Worse, in one run. The owner now wakes, lends and stows each player itself. A move would add a grant and a claim each way |

One cost was new and large. For a few commits of 0.5.0, a hot key that was idle between two commits decoded and encoded its whole ledger for each receipt that was settled: 27 to 48 µs and 100 KB a transfer. e156a05 mended that.

In the lab, with 4 members and one shard on 8 cores, sweeps of 6 s a rate achieved at most 47,700 to 49,900 a second before cycles were ended (fbd2a21), and 60,200 to 62,700 at e156a05, which has all later changes to the engine too. Neither held 25 ms at 40,000 on that machine. Those are single runs.

**What could reach the target** is to take the payer's row off that thread altogether. The owner would reserve the bank for each caller in turn, as it does for lambdas. The caller would run all of its waiting deposits on its own players, seal their rows, and send them
with the bank's new value, and the owner would only add them to its commit. That leaves the user's code and a round trip for each caller in a row. It needs a new message, look-ups of the bank's receipts by the caller, and a new argument for P9, and was not built.

## `hotbank` with many members

With 16 members on 32 cores it answered 46,000 to 50,000 of 75,000 a second, below its own peak of 62,000. A trace of 12 members under overload showed why.
A thread could have 1,024 transfers out, each with its player lent, so what queued at the bank grew with the fleet. With 12,000 of 200,000 players away, 7% of transfers had to borrow
theirs, and each of those stopped all that its thread had sent behind it. Some lanes stood for a second, were sent again, and were turned away whole: 6,300 of 340,000 answers.

A thread now has at most 256 transactions out on a key (4551071). In the same trace 1% then borrowed, and one write was turned away. The table has the thousands answered a second,
in alternating sweeps with 12 members and two shards, on 10 cores of a machine that was very busy. The first pair had commits of two rounds.

    ./leasehold lab sweep hotbank --members 12 --keys 200000 --shards 2 --rate 12000 --warm-up 30 --seconds 6 --rates 35000,60000,80000

| Most out | Of 60,000 | Of 80,000 |
|---|---|---|
| 1,024 | 39, 27, 29 | 35, 25 |
| 256 | 55, 39, 49 | 32, 53 |
| 96, one run | 47 | |

The best run with 256 answered all of 60,000, at a p50 of 7.5 ms, and then 50,000 of 80,000. So the fall past the peak is smaller, but these runs do not show it gone. With 4 members, one pair showed no loss.
The bound is per thread, so a fleet of hundreds would need the owner to set it.

**The ceiling is unchanged in kind, and 150,000 was not reached.** Under overload the owner's thread was under 60% busy, since a key has one commit out at a time: a batch of 1,400 took 28 ms at the store, and then 14 to be answered.

| Design | Its roofline on a quiet machine | Why it was not built |
|---|---|---|
| Several commits out at once | The owner's 10 µs, or 100,000 a second | Large batches nearly always share a player. The later one's prepare would meet the earlier one's lock, and abort it |
| Lenders seal their own rows | A quarter of the owner's time, at most | The store's time for each row stays in the cycle |
| Callers run and seal their own deposits | The shards' 5 µs for each row, or about 200,000 | Only with several commits out, so it needs the first design too |
