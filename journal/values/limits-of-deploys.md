# What deploys and decoding still get wrong, and why

Each has a program or a test that CI expects to fail. Most arguments have one form: two programs that the library cannot tell apart need different answers.

## A copy into another type

`FieldIsLostThroughAnotherType` (J1). An old build reads a purse without its gems and puts `new Deposit(1)`. A new build deletes the purse. In one game that is a move, and in another an unrelated deposit and a purse that was meant to go. The calls and bytes are the same.
The only safe answers are to fail the read, or all later writes of every type. The second does not follow a number to another process, and the first is the outage that [the hold's design](held-fields.md) rejected.

## Refusals after a read in part

`ReadInPartStopsOtherKeys` (J54). After `get("ada")` has shown 1 gold without its fame, `put("bo", new Player(1))` is a sign-up or a copy. Taking it loses the copy's fame, which is what 0.8.0's guesses did. So this and the bug above pull in opposite directions, and no rule passes both programs' kinds.

`OwnCodecRefusesUntilRestart` asks that the refusals end once the last such value is deleted. But a move is a read, a delete and a put, and after the delete the copy is all that is left. Only an operator can say that the field is given up,
and for a table with no entry that would be a new command.

## Failing a read in part

This was built as the fix for all three. [The patch](../attempts/failing-reads.patch) has two designs, which `FAIL_READS` chooses, and a program that counts an old build's failed reads on real servers.
`all` fails any read that would miss a set field. `entry` fails only those of a table with an entry, which has a hold and `--retire`. A read that may wait first asks the entry whether the field is only unset.

| The old build's failed calls, in one run each | Today | `entry` | `all` |
|---|---|---|---|
| `DeployAndRollBackUnderLoad`, in about 950 rounds | 0 | 0 | 0 |
| Beside a canary that leaves its field unset, of 20 | 0 | 0 | 0 |
| After `--retire`, of 20 | 0 | 0 | 0 |
| A service that only reads, after the manual's `--allow` | 0 | **20** | **20** |
| A service that reads with a narrower class | 0 | **20** | **20** |
| Beside that canary, with a codec that wraps JSON | 0 | 0 | **20** |
| A consumer of events whose class has gained a field, and is in no table | 0 | 0 | **20 not handled** |
| J1's copy | Loses the gems | Its read fails | Its read fails |
| J54 | Refuses the put | Fails the read | Fails the read |
| `OwnCodecRefusesUntilRestart` | Refuses the put | Refuses the put | Fails the read |
| Of 259 tests of values and deploys | | 14 fail | 40 fail |
| Of 33 programs of fixed bugs | | Not run | `ConsumersOwnNameStopsFeed` and `OldBuildCannotReadGrownSet` fail |

Many of those tests only expect the read that the patch takes away. But in `AddedFieldTest` an old build's procedures, which go on today after a rollback with no `--retire`, fail too.

**It is not in the product.** It does stop J1, and the manual's main way, with a hold and a retirement, bears it. We had expected that to fail. But the manual's other ways do not, and they must fail no call either.
A service with a narrower class copies nothing, and would lose its reads by upgrading the library alone. No command could help it, since `--retire` deletes the field that the writers use.
To spare such services is to spare J1, whose old build opens the table just as they do. The way out is for a program to declare that it only reads, which is a new API that each such service would have to adopt first.

## A restart during a removal

`RestartDuringRemovalCannotCopy`. An old instance that restarts, and a build that brings the field back, can be the same class files. Each puts a sword with a wear of 3 under a new key while a dropping build runs. For the second, that is a confirmed write that must last.

| Answer | What it breaks |
|---|---|
| Take it, and go on dropping | The second's write is lost, as on 0.9.1 (`ReturnedFieldIsDropped`) |
| Take it, and drop no more | One restart makes the whole new fleet refuse every key that still has the field |
| Take it if this process has read the same content | A new 500 fame passes for somebody's old 500 |
| **Refuse it** | Chosen. One instance's copies fail, with nothing changed, until it is replaced |

## Legends of very many events

`LegendsOutgrowRun`. A reader must tell a field that the writer left out from one that it never had, and a consumer may start at any event. So each event has to list its left-out fields, whose number its JSON does not bound. A commit must fit a message.
A digest of them all would be small, but would stop every consumer after any added field. The limit [has been raised](../bugs/legends-outgrew-commit.md) from about 65 such fields in each of 10,000 events to about 190. Beyond that, both stores would have to keep a shared legend and hand it out with each event. That was not built.

## Merged constants in a payload

A timer holds `DAGGER`, and the new build has that as an alias of `SWORD`. That is a new name if the writer had no `SWORD`, and a merge if it had. Only a list of all the writer's constants tells, at 25 bytes for each in every payload.
A digest of the list would miss a merge in a deploy that also adds a constant. Neither was built. If a table holds the enum, its entry refuses the build.

## An event's class with a new name

A consumer's own class may parse a text that the writer left plain, or take as a number what the writer converted. A renamed class with a changed form is the same pair of classes. To refuse it [stopped sound consumers](../bugs/consumers-own-name-stopped-feed.md).

## A timer that a retirement has not saved

An old build drops a retired field from any timer, and `--retire --save` has only those that waited when it looked. A later one comes from a member that has yet to hear of the hold, from a commit that was under way, or from a service that has not opened the table and so knows no hold.
A further look or a census would close only the first two. The runner would have to know which timers were saved: by a list in the entry, which has no bound, or by a mark on each timer, which needs a new write and a new stored form. Neither was built.

## An added `Optional` or `JsonNode` with no default

Older values read it as null, and a null is refused, since it would read back as empty. Reading a missing one as empty would change what programs already get. Leaving the null out of the JSON would fix the field's default for good,
and so refuse the build that gives it an initialiser, which is the natural repair. Neither was built.

## A cipher, and overlapping views

Both are J48. `CipherHidesDroppedPart`: an old converter passes over a part of a text that differs at each write. What it writes differs from what was stored whether it has lost something or not, and only the converter can look inside.
The entry refuses the changed converter, so the loss needs an `--accept` that was untrue.

`OverlappingViewsReadBackApart`: the JDK does not say which list a `subList` shows. `[1, 2]` and `[2, 3]` are views of one list or of two that were trimmed, and small numbers have no identity. Only writing into the program's list would tell.
[A trial](../programs/TwinProbe.java), outside the codec, puts an equal twin into one view and looks for it in the other. It tells one list from two. But it breaks the other view of a `CopyOnWriteArrayList`, and enums and nulls have no twin.
Beside a thread that wrote to the list a million times, it undid at least 505, 2,537 and 26,309 of those writes in three runs, where mere reading undid none. So it would trade a lost alias for a lost write.

## What `put` and `import` cannot check

A constructor or a deserializer is any code, and the commands have no classes. [They ask a member](../bugs/put-passes-what-constructor-refuses.md). While none runs, nothing has that code.

## A second reading

A model that had not written these arguments read them with their programs and the code.

| Bug | Was there an attempt? | Is the argument sound? |
|---|---|---|
| J1 | Only 0.8.0's guesses | Yes, as long as a read in part returns. **But it is no proof that no fix exists:** to fail that read would end J1, J54 and `OwnCodecRefusesUntilRestart` together, since a read that shows nothing can be copied nowhere. It would take away a documented ability, and after a rollback those players could not log in until `--retire`. Tables with no entry have no such command. That is a choice of availability, and it has since been [built and measured](#failing-a-read-in-part) |
| J54, `OwnCodecRefusesUntilRestart` | The same | Yes, under the same condition. The two calls are the same in every byte |
| `PoolsObjectsAreFilled` | Running the creator twice is built, and catches constants | Yes. A pool and a registry do the same for any number of runs, and [need opposite handling](shared-objects.md) |
| `RestartDuringRemovalCannotCopy` | The first answer was 0.9.1's, and the others are on paper | Yes. The same class files make the same call, and the chosen answer loses nothing |
| `CipherHidesDroppedPart` | No | Yes. A shorter text would be a hint, but padding and compression give sound ciphers that too |
| `OverlappingViewsReadBackApart` | Refusing any overlap, which refused ordinary trimming | Not quite. Putting an equal twin into one view and looking for it in the other would tell, for numbers and texts. That writes into a list which other threads may use, and could undo their write, as [a trial](#a-cipher-and-overlapping-views) has since shown |
| `LegendsOutgrowRun` | The limit was raised | Yes. One fact that all left-out fields are null would fit, but would stop consumers at any added default, where now the write is refused with nothing changed |
| A codec that wraps JSON, and `put` | Yes | **Not for `put`,** which had [a fix for the common case](../bugs/put-passes-what-constructor-refuses.md). [The wrapper's](../bugs/wrapped-json-read-in-new-sense.md) refused sound builds, and was taken out |
