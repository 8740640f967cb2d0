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
| The key bounced: its owner's calls were counted only up to 100 a turn, and calls that had piled up came in runs from one member | 15 moves in 14 s | [It stays](forward-or-move.md#what-overload-showed) (aa63a75) |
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
