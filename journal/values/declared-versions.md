# Declared versions, and a sweep that keeps no progress

## The problem

A trial as a new user moved a million players' gold into wallets. The safe way took a build that handled both forms, two commands and a sweeper of the user's own, and each sweep took 73 s. Each shorter way failed: a converting constructor could not read old players, a converting setter had its writes refused or [lost the gold](moved-fields.md),
and a last build with `@Retired` dropped the gold of a player whom the sweep had not reached. Nothing knew whether a sweep had finished.

A review found that the codec and the entries had 27,389 lines, of which 4,547 read bytecode, and caused 42 of 122 known issues. They try to decide whether two programs give the same bytes the same meaning, which cannot be decided. A declared version asks the programmer instead.

## Where a value records its version

| Option | Verdict |
|---|---|
| A binary header on every kind, as for a time to live | JSON would stop being JSON for exports, the SQL views, indexes and the commands |
| White space after the JSON, as a legend is | An export, an editor or `jq` drops it, and the value is then converted twice |
| In the row, beside the value | Both stores, loans, copies, history, feeds, timers and backups would each need it |
| **A first member for JSON, and a header for other kinds** | Chosen. It goes wherever the bytes go. Version 0 has no mark, so all earlier data is version 0, and an old build reads what a new one writes during the deploy |

The name is `@leasehold.v`, since `@version` is in use elsewhere and no stored value may pass for marked. It costs 17 bytes. A mark that an editor has moved is found by a parse, which runs only if the bytes hold the name.
A codec without versions refuses marked bytes outright. Reading them in part would show a player with no gold.

## Who converts, and when

The codec always encodes its newest version. One place, the end of a write's code, converts what was set into the version that the table writes. Encoding straight into that version was rejected: a put is encoded long before it runs, and its request's digest would change at the switch.

The function down is also the check of the function up. Each first reading of an old value goes up and down again, and fails unless all that it held has come back. It makes the likeliest mistake, a forgotten field, loud on the canary's first read. What goes down is checked by reading it again, and against the earlier version's fields,
since two functions can agree with each other and still leave something that the old build cannot read.

The functions take JSON trees, because a real player has fifty fields and the old class should not have to be kept. Other formats take two classes. Both become one step from bytes to bytes. Jackson's tree reader either rounds long decimals or loses -0.0, so there is a small one here.

A version's *layout*, its paths and kinds, is recorded at the switch, and a build with the same number and other fields is refused. It comes from the shapes that the codec reads and writes by, and from no class file. An entry for each version, with holds and guests, was rejected, since it would have kept the old mechanism alive inside the new.

## The switch

The table's entry has the written version, a target, and the range that may be stored. It is in the entry because every build reads that at its start already, and because it has copies on other shards.

A member notes its use of a table before it reads the entry. The command asks every member, names its target in the entry, and asks again. So a starting old build is either seen or refused. The first round of questions is there only so that old builds can restart for as long as the command waits.
After the switch it asks until every member says that it writes the new version. Members learn it by their watch on the entry, and need not learn it at one moment: all of them read both versions by then.

## Why a late write is harmless

A conversion replaces a value only if its bytes are still those that were read, through the key's owner. So the game's writes always win, and a pass can be repeated at will.

An old-form write that was under way at the switch can land behind the sweep, on a new key or on one that is converted already. The last pass therefore begins at least 5 s after every member has confirmed, by when a commit has landed or its owner has lost the key. That leaves a process which is paused or cut off for the whole migration.

| Option for that | Verdict |
|---|---|
| The store rejects a commit of another version, as it does one without history records | It would close the gap. It needs a setting on every shard and in PostgreSQL's procedures, and a look at every value. Left for later |
| Writes wait while a member has no lease | Writes must go on while the coordinator is down, and a commit that is already on the wire would still land |
| **Accept it** | Chosen. The value has its mark, so it is never misread or replaced unread. A build without the function fails on that one key and says what to do, and `migrate` always reads the whole table |

An old JSON build that comes back stops using the table when it next reads the entry. One with another kind of codec reads its entry only once, and goes on.

## Old data that comes back

`import`, `put` and the restores convert to the written version before they write, or refuse. Widening the entry's range instead would have admitted data that no running build could read. A tool counts as a member that still writes the version which it first saw, so a migration cannot finish under a long import.
A backup holds the entry along with the values. After `trust-disk` the copies bring back the later entry, and old values that return are late writes as above.

## Events, timers, arguments and results

| Option | Verdict |
|---|---|
| Write the oldest version that loses nothing, with no switch | Rollback is free, but old forms are written for as long as the function down exists. Dropping a version takes two deploys, and a result in the old form fails at a caller that has dropped it |
| Follow the table that has the same codec | Most events' classes are in no table |
| **Each topic, and each command's timers, is a subject like a table** | Chosen. One entry format, one watch and one command. `migrate TABLE` takes along those with the table's codec |

A topic is first seen inside a procedure, which must not wait. That run is refused without a receipt, and repeated once the entry has come. A timer is converted by a write that names its token, as a run does, so only one of the two takes effect. Events cannot be rewritten, so they keep the migration needed until they leave.
A call's argument and result need no switch: an owner runs a procedure only for a caller with the same newest versions, and otherwise the caller runs it.

History and changes hold nobody back. They can be kept for years, and a build that lacks their version fails clearly on those states alone. A consumer of changes that is far behind when a migration is dropped or rolled back waits until a build with both versions runs.

### What a function down leaves in version 0

No entry lists the fields of an event or of a timer's argument, so at first a function down could leave a new field in, and an old consumer read the event without it.

| Option | Verdict |
|---|---|
| Every build without versions writes its fields to an entry | Complete, but each start would read an entry for each command, also in fleets that never declare a version |
| Hold the event to every running consumer's class | Built and taken back. A consumer that reads only some fields then makes the game's writes fail |
| **The new build asks the running old ones, and records their fields** | Chosen. Those count that have written the subject, or that consume it with a class of the same name |
| **What a function down has made says so in its legend** | Chosen too, for when no old build was running. A consumer with a class of the same name then refuses a field that it lacks. A timer always did |

That left a consumer whose class has another name, with no old writer running. Nothing tells it from one that wants only some fields, and it read the event without the field.

| Option for that | Verdict |
|---|---|
| The emitter refuses while it does not know version 0 | The game's writes would fail in a sound deploy |
| Every consumer reads all that a function down has made, or nothing | One that wants only some fields would wait in every deploy |
| **The legend says whether the emitter compared the event with version 0's fields** | Chosen. If it did not, or version 0 has a part that is not compared, every consumer reads the event whole or waits. A consumer of some fields needs the versioned codec before the switch anyway |

Timers were always read whole. A call's argument and result are never lowered. History and changes hold a table's values, which are compared with the table's entry, and a later version's are refused by their mark. `DeclaredVersionsTest` now shows that for a timer, a result and a past state with a class of another name.

`migrate TABLE` now lists the entries, and names each topic or command that is in another version and that no running member uses. It cannot tell whether those have the table's class.

## The sweep

The command has none of the user's classes. It scans, sends batches to running members, which convert them on a side thread, and writes the results itself.

| Option | Verdict |
|---|---|
| Members sweep ranges in the background | It needs an election and stored cursors. Its writes would fill the game's own queues and heaps |
| A stored cursor, as `import` has | Not needed. A value says whether it is done, and a scan is far cheaper than the writes |
| Transactions of 64 keys, as `import` uses | They would lock the game's keys in groups, for no atomicity that anyone needs |

So a killed command stops the sweep until someone runs it again. `clear` shares the pacing, and makes one pass.

## Measured

`testing/faults/run GoldMovesIntoWallets 1000000 3000 all`, once, on a quiet machine with 32 cores. It has one shard of three replicas, and three game processes with 3,000 calls a second each, of which 40% write. History, changes, a consumer and timers are in use.
Times are the command's, from the start of its JVM to its end. Latencies are those of one game process, whose calls all succeeded.

| Step | Time | The game's p50, p99 and worst |
|---|---|---|
| No migration | | 1, 9 and 34 ms |
| Up | 29.2 s | 3, 42 and 142 ms |
| Down | 29.2 s | 2, 27 and 99 ms |
| Up, with the command, a game process and the shard's leader killed | 41.1 s | 2, 341 and 1,983 ms |
| Down, likewise | 42.1 s | 2, 378 and 1,792 ms |
| `clear`, with the game stopped | 39.6 s | |

The gold was exact: 999,891,213 in players and 108,787 in 15,541 timers. The goal was 30 s, so one run meets it with no margin. The 73 s by hand were on three busy cores, and do not compare.

By the progress lines, the converting pass takes about 17 s, and reaches 65,000 to 80,000 values a second once its JVM is warm. The pass that finds nothing takes about 7 s, since it reads one page of 256 KiB after another. The rest is the start, the switch and the timers.
Reading several ranges of keys at once is the next gain. `clear` was slower than a conversion, against my guess. It has not been profiled, but it reads no page ahead, and each of its pages is held back for 52 ms.

**Two further runs did not finish.** They shared that machine, with 16 cores each, while its host withheld a quarter of the CPU time. The game's own p50 was 25 ms and its p99 214 and 352 ms before any migration. Neither migration had ended after 100 s, when the runs' limit came.
I suspected the pacing's floor of 32 writes under way, **and was wrong.** On five starved cores, with 60,000 and 100,000 players, the window averaged 77 to 800 and was at its floor for 0 to 15% of the writes. The sweep made 600 to 6,600 values a second, and followed the CPU that was left.

[A trial](../attempts/sweep-usual-latency.patch) also called a write quick within 1.5 times the latency that was usual at the floor. The runs alternated in each cluster, while the machine's other load changed.

| Pacing | 60,000 players | 100,000 players | The game's calls that were refused |
|---|---|---|---|
| By 40 ms, as it is | 27, 59 s | 29, 19, 13 s | None |
| By the usual latency | 21, 33 s | 48, 14, 20 s | 2,756 and 14, in two runs |

It gained nothing that the noise did not cover, and yielded less, so it was left out.

`clear` now reads a page ahead. On those cores 400,000 keys took 18.5 to 21.5 s, against 20.1 to 26.5 s, in alternating runs. Its window stays mostly empty, so the limit is the command's own JVM and its one thread that starts the deletes.

Nothing has been timed on PostgreSQL, or with large values.

## What it ends, and what could go

For a class that declares a version with each change, these known issues end:

- Every change of meaning that goes unnoticed: fetched settings, switched lambdas, reordered lists, settings passed to helpers, `toString`, plain numbers, wrapped JSON, Protocol Buffers' types and defaults, merged constants in payloads, and renamed event classes. They become one duty, to raise the version, which samples can test. Nothing enforces it.
- All that follow from reading in part, since a versioned value is read whole or not at all: fields lost through another class, a process that stops writing, timers that `--retire` misses, holds that a table's first build lacks, and holds that return after `trust-disk`.
- Those of `--accept`, and sound builds that the comparison refuses.

These stay, since they are about one build: pooled objects, overlapping views, Kotlin's value classes, and the comparison of retries.

If every class with conversion code of its own had to declare a version, the comparison of code between builds could go. By their names and callers, not by trying it, that is `ConversionCode`, `HeldSettings`, `HeldDetails`, `SettingGraph`, `SettingTexts`, `WorkingFields`, `Lambdas`, `Initialisers` and `EnumKeys` in `codec/code`, about 1,600 lines,
`FormSurvey`, `TypeSurvey`, `EnumFacts`, `WritingCode` and `DecodedState` in `codec/json`, about 1,200, and `Forms` with `--accept` and the legends' facts about forms, about 500.
The flow analysis would stay, since it answers a question about one build: whether state comes from a clock. `Codecs.json` still asks that of a versioned class.
If every change had to be declared, `Guests`, `HeldFields`, `ReturnedFields`, the legends, the census, `OutdatedTypes`, `LastSetters` and `--retire` could go too, which is most of `schema`.

## The targets

| Target | Measured | What is left |
|---|---|---|
| The recipe has under 30 lines | 23, with its imports and blank lines | |
| A million players go up and down under load and kills, with the gold exact | Exact, in one run | CI runs that program with fewer players |
| A sweep takes under 30 s | 29.2 s each way, in one run. With the command, a member and the leader killed, 41 and 42 s | The last pass takes 7 s, and could read several ranges at once |
| Another person fails to lose a field | Two testers lost no field of a stored value. They found three other faults, such as an event that was read without a field, and all are fixed | Nobody else has tried the last fix, which is for a renamed consumer |

## A name that version 0 has retired

A third tester lost a field with two mistakes: version 1 reused a name that the old build lists in `@Retired`, and its function down left that field in place. The check of what goes down let it pass, since the old build can read it. That build's next write dropped it.

Refusing every retired name would have stopped rollbacks, because such a field lingers in a value that only sweeps have rewritten. So the member removes the retired fields from what has gone down, reads that again, and refuses only if its object differs.
A value with no retired field is parsed once more, and only while version 0 is written.

I took later versions to be safe, since their layouts lacked the retired name, **and was wrong.** A getter or `@JsonTypeInfo` made an object open, so that any name passed. Events and timers of version 0 had the same gap, and no check at all if no old writer had told its fields.

| Option | Verdict |
|---|---|
| Treat such objects as closed, and list no more | It would refuse a lingering field, an alias, and a getter's result that an early release stored |
| Remove what the earlier version lacks, if this build reads the same without it | It would hide a wrong function until the first player has gems |
| Mark each lowered value, and let the old build refuse | Version 0 can have no mark, and a refused write is better than a key that cannot be read |
| **The layout lists retired names, aliases and tolerated names** | Chosen. Such objects are closed now, and every version gets the check above. Where the layout cannot follow the JSON, as in a row, any field of a name that is retired below that place counts |
| **An old build refuses a retired field that is set in an unchecked event or timer** | Chosen too, since no writer can know the name then |

Retired names are a part of a version, because a build that added one would drop what the recorded layout lets pass. Getters and aliases are not, so a first getter no longer needs a new version.

The tests found two more losses. A timer that a rollback had converted had no legend, so nothing said that it was lowered. And the check of a table's version 0 passed over a retired name that has a setter.
A reader cannot tell a lingering field from a reused one, so a timer is encoded anew before it goes down to version 0. That works only from the build's newest version. From an earlier one, a timer with a lingering field waits for a build with versions.

Two cases remain, in the known issues. Nobody can name the retired fields of a version that the cluster has never seen. Release 0.11.1 does not read this legend, but it cannot run beside this one or open its data. A table's entry, whose format is released, lists no names inside a class with a serializer of its own.

## What still stands in the way

- A retry through a build with another version of the argument is not compared, and is answered as unverified.
- A build with no version at all is not refused for a topic or for timers, since it reads no entry for them.
- A table cannot change its kind of codec by a migration.
- The simulation has no versioned codec. The switch is tested with real members, and the faults in `GoldMovesIntoWallets`.
