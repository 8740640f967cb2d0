# What deploys and decoding still get wrong, and why

Each has a program that CI expects to fail. Most arguments have one form: two programs that the library cannot tell apart need different answers.

## A copy into another type

`FieldIsLostThroughAnotherType` (J1). An old build reads a purse without its gems and puts `new Deposit(1)`. A new build deletes the purse. In one game that is a move, and in another an unrelated deposit and a purse that was meant to go. The calls and bytes are the same.
The only safe answers are to fail the read, or all later writes of every type. The second does not follow a number to another process, and the first is the outage that [the hold's design](held-fields.md) rejected.

## Refusals after a read in part

`ReadInPartStopsOtherKeys` (J54). After `get("ada")` has shown 1 gold without its fame, `put("bo", new Player(1))` is a sign-up or a copy. Taking it loses the copy's fame, which is what 0.8.0's guesses did. So this and the bug above pull in opposite directions, and no rule passes both programs' kinds.

`OwnCodecRefusesUntilRestart` asks that the refusals end once the last such value is deleted. But a move is a read, a delete and a put, and after the delete the copy is all that is left. Only an operator can say that the field is given up,
and for a table with no entry that would be a new command.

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
A digest of them all would be small, but would stop every consumer after any added field. The limit [has been raised](bugs/legends-outgrew-commit.md) from about 65 such fields in each of 10,000 events to about 190. Beyond that, both stores would have to keep a shared legend and hand it out with each event. That was not built.

## A codec that wraps JSON

`WrappedJsonReadsInNewSense`. `table(...)` sees only two functions of bytes, and has no value to try them on, so it can make no entry.
[An attempt](legends-in-encode.patch) had the JSON codec's own `encode` add a legend, and its `decode` check it. That changes the bytes of a public method, which programs compare, sign and send elsewhere, and from which a request's fingerprint is made. 133 of the codec's 627 tests failed.
Such a table also has no `--accept`, so tidying a serializer would make its stored values unreadable.

## A cipher, and overlapping views

Both are J48. `CipherHidesDroppedPart`: an old converter passes over a part of a text that differs at each write. What it writes differs from what was stored whether it has lost something or not, and only the converter can look inside.
The entry refuses the changed converter, so the loss needs an `--accept` that was untrue.

`OverlappingViewsReadBackApart`: the JDK does not say which list a `subList` shows. `[1, 2]` and `[2, 3]` are views of one list or of two that were trimmed, and small numbers have no identity. Only writing into the program's list would tell.

## What `put` and `import` cannot check

`PutPassesWhatConstructorRefuses`. A constructor or a deserializer is any code, and the commands have no classes. A repair is often made while no member runs that could be asked.
For a `Date`, adding it to the entry's types was tried and refused nothing more. Required fields, patterns with names and equal objects in a set could be recorded, and were not:
the entry holds the union of what its builds take, so the words that 0.10.0 has left in it would pass them anyway.
