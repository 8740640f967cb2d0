# Each key's history: the members' half

## The problem

A trial of 0.7.2 as a studio would use it could not answer "my sword vanished at 21:00". Receipts last a day, hold no old value, and are found only by an id that the player lacks.
The one way to an old value was to restore a whole backup into a new cluster: six commands and 11 s for 2,038 rows, and it did not say who had changed the key.
A log kept by hand inside each value could undo 586 rewards, but missed every `put`, import and expiry.

The aims: every applied write once, atomically; no way around it; under 200 B for a small change to 512 B; 80% of the sustained rate; nothing for a table without it.

## Who makes the records

The store cannot. Up to 2,048 writes share one commit, a commit is often a patch, and the store never sees a procedure's name. So the owner attaches the records to the commit, as it does archived receipts, with no further hop or sync.
Attachments are typed, so that events and timers need no further form of commit.

Every write passes through `Writer.record`, and every commit through `Committer.seal`. The records wait in the key's `Draft`, owned or borrowed, and so are dropped exactly when their writes are.
Loans, unowned writes and retries needed no code of their own.

One thing was missing at the owner. A command that the owner lacks runs at its caller, and arrived as a bare new value. It now ends with its name and argument. The caller does not know the table's setting, so that is sent for any table.
Puts and updates keep their bytes, but for four more on an update that deletes and on a comparison that ran at its caller.

## How a value is rebuilt

| Option | Why not |
|---|---|
| Whole values | 512 B and more for each write |
| Deltas forwards | The oldest record needs a base. The store would have to fold deltas as they leave, in SQL too, or keep a quiet key's old whole value for ever |
| **Deltas backwards, from the row** | Chosen. A record needs only newer ones, so stores drop old ones blindly, and turning history on copies nothing |

Backwards alone has a trap: a bank with 600 writes a second has 1.5 billion records in 30 days. So one record in 64 holds its whole value, and fewer for values of 1 KiB and more, down to one in 1,024.
The choice follows from the record's id, so no owner has to remember anything. A time is found by halving the key's versions, which spares both stores an index by time.
`KeyPastTest` finds any of 150,000 writes in under 60 reads, across the jump in versions that a restored backup makes.

The delta itself, by [DeltaOptions.java](../programs/DeltaOptions.java), on one core of a busy AMD EPYC. Bytes, and the range of microseconds in three runs after a first:

| Change | Common start and end, as patches do | `Deflater` with the new value as dictionary | Copied pieces (chosen) |
|---|---|---|---|
| One number, in 546 B of JSON | 9; 0.24 to 0.26 | 18; 3.2 to 3.5 | 10; 0.33 to 0.40 |
| Gold, an item and a time stamp | 546; 0.05 to 0.08 | 29; 2.8 to 3.8 | 79; 0.67 to 1.00 |
| The same, in 104 KB | 103,595; 7 to 8 | 15,523; 394 to 449 | 30; 19 to 23 |
| 4 MiB with nothing in common | all; 300 to 320 | all; 83,000 to 92,000 | all; 1,300 to 1,700 |

Patches' margins fail on the most ordinary write of a game. `Deflater` is a library call and the smallest on the second row, but its window is 32 KiB, and it would hold the engine for 90 ms.

Each record has a CRC-32C of the value that it left. It costs 4 B, and turns a missing record into an error where there would have been a wrong value.

## How a member learns the setting

The store rejects a commit that lacks records, so safety rests on nothing that a member believes. These were weighed, and only the last was built:

- A flag in each claim, reading and loan. It changes three hot messages, and a key that is already loaded would still not know.
- A verdict with a reason. Votes between shards would have to carry it, and `Store.commit` answers with a boolean.
- **Ask the store:** once for each table, after a rejected commit, and every 10 s while it is on. Turning history on costs each member one fence for each commit that it has out, and no call fails.

A member that hears of it in the middle of a batch attaches nothing, since the batch's first writes have no record. That commit is rejected, and they run again.

Rejecting old members' commits is safe, but not enough: a member of 0.8.0 that owns a key keeps everyone from writing it. So the coordinator refuses `keepFor` while one has a lease, and admits none afterwards, as it did for expiry.
With real members of 0.7.2 and 0.8.0, the setting was refused and named each. After it, one of 0.8.0 was not admitted.

## Erasing

The first thought was to follow the erased key's records to its partners. That fails if its table keeps no history, or a shorter one, while the guild bank's does. So stores index records by partner, and `erase` asks all shards after its commit.
Splitting each argument into one share for each key would have made that atomic, but every read would need all partners, and no SQL view could show it.

## Wrong guesses

| Guess | What showed it | Now |
|---|---|---|
| The key's version just after an erasure bounds which arguments go | 8 of the first 241 seeds: a late retry read a later version, and took the arguments of later transactions | The erasure's receipt held its version, which was not enough: see the next row |
| The erasure's own version bounds them | Real processes: after `trust-disk` versions start again, and lost transactions kept their arguments. And a second erasure emptied the first one's receipt | The key's [life](../bugs/erasure-by-version.md) does |
| Settings can be ordered by revision alone | Reading: `discard` racing a change of the time could bring an era back, with a gap | They are ordered by era first |
| Times rise within one commit | Reading, then a test: the search repeated until its stack overflowed | It starts from a record that it has seen to be later |
| The store's horizon says how far back a value can be told | Likewise: not if the store's clock is behind | The reader's clock bounds it too |
| Old members can be shut out first | A `keepFor` that an old shard held up had shut them out for nothing | The store is asked first |
| Every shard keeps the setting | Not one that has lost all its disks. It recorded nothing, and its histories said that they were whole | `trust-disk` has the others give it back. A shard that first hears of an era which had already begun puts its horizon there |
| When two shards' periods merge, one that either has dropped can go | Real processes: after a shard's outage of 70 s, a move or a restored backup lost records that were 2 s old, for 11 of 20 keys | The lower floor counts. A drop is in order with later puts, and waits for a move's end |
| A shard's own clock can date the end of a period | Real processes: an hour behind and then put right, it dropped records early, and `at` gave a later value | The last record's time is a lower bound. PostgreSQL had the same fault, and files a record no earlier than its own time |
| The coordinator's bar keeps old members out | Real processes: after a rebuild, 0.8.0's `erase` succeeded and left the arguments | Both stores reject an erasure without records while any history is on, and members renew the bar |
| A version tells the transactions before an erasure from those after | Real processes: one that followed it in the same commit lost its argument | An erasure ends its batch |
| A restore can be checked for expiry at its caller | Real processes: the retry of an applied one was refused | The owner checks, after the receipts |
| Asking the store first changes nothing | Real processes: on PostgreSQL it raised the format, and so shut 0.8.0 out | Only a real setting does |
| The reader's clock is enough against a slow store | Real processes: not once the time has been lengthened | A change of the time also moves the history's start |
| A commit's budget can go by the new value's size | Real processes: 19 to 34% of 1,000 deletes of 400 KB ended as unknown | The old value counts too. None then failed in the embedded cluster. Repeated for 0.9.1 on three cores of a busy machine, where 400 MB take longer than the timeout: at the owner 8 ended as unknown, against 12 of as many puts. Through another member 244, 209, 42 and 0 did, and a count after the last three found none of those applied. By the code, a write that waits at its owner is sent again, and is in doubt from then on, with or without history |
| The search for arguments can start anew for each 128 | Real processes: 15 s for 100,000 transactions, and over 100 s for 400,000 | It goes on from the last. That was not timed |

## What it costs

[The docs](../releases/figures-from-the-manual.md#history) have the runs, which were made before most of those fixes. Writes' p99 stayed within 25 ms at 1.6 million calls a second in three runs of three without history, and at 2 million in one.
With history it did at 1.6 million in one run of three, and never at 2 million. So **80% of the sustained rate is not shown**: 1.6 million with history looks like 2 million without (p99 24 to 43 against 21 to 40), which is just at the line, and the steps are coarse and short.
The highest step with no failed call was 2.0, 2.0 and 2.5 million against 2.5, 3.0 and 3.0. The first run without history had a noisy host. Nothing was tuned. Each run's 11 million records agreed with its callers.

A table without history, on the build before history and the one with it, by the same command in three runs of each, in turn. The first run had a noisy host:

| | Median write | Write p99 | Cores |
|---|---|---|---|
| 750,000 a second, before | 5.98, 2.73, 2.69 | 49, 8.9, 10 | 25.9, 24.2, 24.4 |
| after | 2.81, 2.80, 2.81 | 8.2, 8.5, 8.8 | 24.0, 24.2, 24.6 |
| 2 million, before | 7.13, 6.69, 5.86 | 62, 124, 38 | 25.9, 26.1, 25.9 |
| after | 5.92, 7.23, 5.95 | 74, 504, 44 | 25.9, 26.5, 26.0 |

CPU is the same. The median at the lower rate is 0.1 ms above that of the two quiet runs before. In the run with 504 ms, 4,335 calls failed; the cause was not looked for.

## Checks

`sim --history` turns history on during the storm, and compares each key's records with what callers asked and heard, and with the committed values. Each of these mistakes, put in on purpose, failed within the first seeds:

| Mistake | Seeds |
|---|---|
| Records attached to a batch that began before the setting was known | 83 |
| An erasure keeps the unsent records of its own batch | 43 |
| A `compareAndSet` that did not match is recorded | 6 |
| A refusal that removes a due value is not | 6 |
| No question after a rejected commit | 6 |
| Partners' arguments stay | 4 |
| A write that changes nothing is not recorded | 4 |

`lab run --history` reads every key's history back after the run, and compares it with the callers' records.
