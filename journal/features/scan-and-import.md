# Scanning and importing

## The layout did not change

Records are sorted by table, then by the length of the name, then by the name. We had expected to need a new layout for prefixes, and with it a migration. But a prefix
is one range for each length, and there are few lengths, so an iterator skips between them. The price is an order that is not alphabetical.

A scan's position is one name. Every shard is asked for its keys after it, and the page ends where the first shard stopped looking. Going through the shards one
after another would waste nothing, but its position would name a shard, and a key that moves to another would be missed or come twice.

## Seeing the write buffer

The buffer is a hash table, so a key that was created since the last flush is in no sorted place.

| Option | |
|---|---|
| A view for each page | It flushes a file each time |
| A sorted set of new keys, and the buffer laid over each page | Every replica pays for every new key, and the role's thread for every row |
| **Move the buffer into RocksDB's memory before each batch of pages** | Only the leader pays, only during a scan, and not on the role's thread |

A page also waits for the commits that span shards and had locked keys of its prefix when it was asked for. Without that rule the simulation fails within 16 seeds.
It does not wait out an owner's 50 ms, which would be most of a page's time, and the docs say so.

## Importing

2 million lines of 550 B, everything on 8 cores, single runs:

| | Import | Export |
|---|---|---|
| One member; the trial cluster, with one shard and servers without the optimizing compiler | 70 s | 19 s |
| Two members; two shards with the archive's options; no look-ups of new keys in RocksDB | 32 s | 6 s |

A profile of the first row put the member's engine at 19 µs a key and the shard's leader at 21. So the command starts a member for every three cores, up to three.

Writing straight to the store, for keys that were never claimed, would spare the directory and the engine. It was not built. An owner may go on showing a purged key as
absent, so it is safe only while nothing has ever been purged, and it would be a second way to write.

`putAll` keeps four rounds under way, and grows them by an eighth while a round takes under 100 ms.
The asynchronous form encodes every value before it returns. It used to encode each round when its turn came, to spare memory, and so stored whatever the caller
had made of the objects by then. The blocking form still does, since its caller is waiting.

## Each line once

The import of 0.4.0 noted its progress in a file after each 100,000 lines. A resumed one wrote up to that many again, over what the game had done, so a sword that
had been traded was in two bags. After a restore from a backup it went on from a place that the store had never reached, and reported keys that were not there.

| Option | Outcome |
|---|---|
| Smaller batches, or the same note in a key of the store | The note and the lines are still two writes, and an interruption can fall between them |
| Write only absent keys when resuming | It brings back a key that the game has deleted, and skips one that the import was to replace |
| A request id for each line | Exact, but only within the retention: an import that is interrupted on Friday cannot be finished on Monday. It also stores a receipt for each line. Not built |
| **A transaction of 63 lines and a key that says how far they go** | Exact at any time, and a backup holds both or neither. Chosen |

One such key would allow one transaction at a time. So keys are hashed into 128 lanes, each with its own, which also keeps the lines of one key in order. We expected
transactions to be slower than puts, since they span shards and claim each key before they commit. They were not. With 2 million lines of 550 B, three
coordinators and two shards of three, on 32 virtual cores that other work had overloaded (load 57 to 79), each run by itself:

| | Time | CPU of the command | CPU of the servers |
|---|---|---|---|
| Puts, as in 0.4.0 | 51, 63 s | 78, 71 s | 250, 217 s |
| Transactions | 27, 79, 35 s | 74, 82, 67 s | 237, 261, 213 s |

On such a machine the times say little. The CPU says that being exact costs nothing that we can measure. On PostgreSQL, 300,000 lines took 9.9 s as puts and
9.2 s as transactions. While a member kept writing 2,000 of those keys they took 11.9 and 12.6 s, and none of its writes failed (single runs, on the same machine).

An import is known by a digest of its whole file, which costs one more reading, and a copy of a pipe. Its name and time of change would not survive a move to another
machine. A chain of digests over blocks would need no first reading, but would take tomorrow's export for today's as far as the two agree, and skip those lines.

The marks stay after the end. If they were deleted, a command that was killed between that and its exit would be run again, and would write everything again. The price
is that a deliberate second import needs a new `--name`. A flag such as `--again` would have brought the same gap back.

## What an import's time goes to

2 million lines of 550 B, with three coordinators, one shard of three and the command on 6 cores of a busy machine. Single runs; those with one member had a profiler on.

| | One member | Two members | The coordinators' CPU, with two |
|---|---|---|---|
| As it is | 63 s | 40 s | 54 s |
| A wide transaction takes no free key (547296b, taken back) | 39 s | 25 s | 11 s |

`RunnerChoice` takes every free key of a wide transaction. So each line costs a grant, a claim and a release, and evicting those keys is 45% of the engine's time. Without that rule they are lent while vacant.
That has a price for a game, since a vacant loan has no promise and a busy lead's readers then wait. It was not measured. The exports took 14 to 18 s.

## An export starts over

A resumed export held keys that had been erased in between. Checking the old lines against a list of keys would miss a key that was erased and then made again, and
checking their values reads as much as a new export does. So resuming was deleted, and a failed export removes its partial file.

## Listing the tables

Tables need no creating, so nothing records them. A list that members keep would miss every table from before it, and a new call would have had to pass through the
store's interface, the gateways and the member. Both stores sort keys by table, so the list is one seek for each table. It travels as a scan of a reserved name, which
needed no new message and no new procedure on PostgreSQL. An older server would call that table empty, so it is not asked.

`put` warns of a table without keys and still writes. Refusing would have broken every script that seeds a new cluster.
