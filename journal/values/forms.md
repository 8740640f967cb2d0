# Refusing every change that is not known to be safe

## The problem

A table's [entry](table-entries.md) listed what we thought could change, and admitted all else. Three testers in a row found 10, 13 and 17 ways past it or its neighbours
([their finds](../releases/testers-0.9.0.md)). The last open ones: a changed time zone read each instant nine hours early, a changed pattern read 2 January as 1 February,
a default behind a serializer went from 3 to 5, and an ordinal that a getter stored named another constant.

A reading is checked by encoding it again. That proves it right only if the reader encodes as the writer did. So the entry must know all that decides how a build encodes.

## Options

| Option | Verdict |
|---|---|
| Add the pattern and the zone to the list | The next tester takes a mix-in or a module |
| One digest of the mapper and all classes | Adding a field would be refused, and the message could name nothing |
| Keep a real value in the entry, and have each new build read it | It sees outside settings too. But it copies a player's data to where `erase` does not reach, comes after `table(...)`, and 1 January passes a swap of day and month |
| Record handlers by class name | Refuses a move, and admits an edit: wrong both ways |
| Record the mapper's settings and modules for the whole table | Refuses a module that no field uses. It also misses `new LocalDateSerializer(formatter)`, which no setting shows |
| **A form for each field: follow its type through all that it can hold, and stop only where the entry has lines** | Chosen (`FormSurvey`) |

The first five were rejected on paper.

## What a form has

- **Annotations,** but for a list of safe ones. An unknown one counts. Attributes at their defaults do not, so a newer Jackson changes nothing.
- **Leaves that Jackson writes:** the format in effect, and what it writes for a fixed value. So modules count by their effect. Only the digits are kept, since JDKs differ in "Sep" and "Sept".
- **The application's code:** a digest of its instructions with calls followed in place, and with no names of its classes or methods. It leaves out what compilers differ in:
  `String.valueOf` before a concatenation, the exception of an exhaustive switch, and whether a switch on an enum has a table. Cases go by their constants' names, since a swap of two cases changes only that table.
- **What is behind that code,** one fact for each field, default and constant. A build may add facts or lack some. Both at once may be a rename that hides a change.
  These classes are described with a second mapper, since a serializer may write them by hand and must not be refused for rules that do not concern it.

This replaced the list of enums that a closed leaf's type declares, which went by both path and simple name in the hope that a deploy would keep one.
A default that has no JSON now has a digest of its fields in the entry. Before, two such defaults were equal in being unknown.

## What the first form skipped

It took only scalars from a serializer's fields, followed a call only to the class that it names, and sampled one day in winter. Fifteen changed builds of a tester's were admitted and misread.

| Gap | Rejected, on paper | Chosen |
|---|---|---|
| A setting that is no scalar | Refusing the codec locks out classes that 0.8.0 took. A digest of all that the serializer holds differs once a cache has an entry, so the same build would be refused | The fields that its code reads and does not change, at any depth (`HeldSettings`, `WorkingFields`). What stays closed is named in the form |
| A call through a parent type | The class of the object in a static field depends on when one looks | The overriding methods of each class that the code makes or holds, until no more turn up. Writing code also gets those that reading code makes. The limit of 500 methods, past which nothing counted, is gone |
| A transient field | Whole constructors change with each added field | The statements that set it up (`Initialisers`), and whole constructors only if those use a variable |
| A zone | More samples: two zones can differ for one week | The zone's name, from the format. Three more samples only decide whether the text is the standard one |
| An id that spells a class's name | Never taking that for a rename refuses the documented way to rename | It is no rename while the former class has another id |

A `@JsonFormat` on a list gave its elements a shape that the entry knew but `LeafCheck` did not. So new code could change what a missing field stood for, and an unset new field counted as unknown. It now knows those shapes too.

## What that still got wrong

Of 26 further pairs of builds, each in its own process, six were admitted and misread, and three were refused with no change at all.

| Find | Now |
|---|---|
| A `LinkedHashMap` copy of `Map.of` refused its own build at a restart. The order of a sorted or wrapped set went unnoticed | The class's name no longer decides. Order counts if the spliterator reports one, and the code goes through a set or a map |
| A `@JsonIgnore` field behind a converting getter brought in whole constructors, so an added field was refused | Not if a method assigns the field |
| `setTimeZone` at each use made a format a cache | Its pattern counts unless the code applies patterns |
| An enum's constant behind an interface, and an enum's `Class` in a field | The constant counts as made, and the class as named |
| A map of settings with the instance's name refuses a restart, as does an id that is only logged | Open. It needs to know which entries reach the output |
| One helper that fills a parameter hides every collection that is passed on | Open. It needs to follow each parameter |

## Accepting a change

`@Retired` already excused a field, but for good, with its read checks, and never for a whole value. An annotation with a code would travel with the build, but needs a class to stand on.
`schema --accept CODE` serves for every type, and for exactly the changes that were named. Its price is one command in each cluster after each edit of a serializer, or of a library's method that one calls.

## Tests

The first walk through a serializer's settings followed every path, and had not ended after 20 s for 14 objects that refer to each other. Visiting each once would make the digest depend on a hash set's order.
`SettingGraph` gives every object a digest of its parts' digests, in rounds, until a round tells no more of them apart. The whole is the set of those digests. A long chain of equal objects still takes a round for each.
With loops in place of streams, a table whose converters hold a chain of 3,000 opens in under 10 s, not over 20. An array of a million numbers still takes over 20 s.
An object's class was at first in no digest, so `[Cents, Whole, Cents]` passed for `[Cents, Whole, Whole]`, and 1 read as 100. It now counts by its place among the held classes, since a name may change.

`FormsTest` compiles pairs of builds that must be refused and pairs that must be admitted. Each refused one is also compiled into another package, which must change nothing.
One sample of each sort of fact is fixed in `stored.txt`. It came out the same when compiled and run on JDK 17 and on 25, and with Jackson 2.16.

## Samples: built for 0.9.1, and taken out

Two more testers found four settings that the digest passed over: a list given to a helper, a format's locale, a list of classes and a `JsonNode`. What the digest does not understand passes, so a fifth was certain.
We therefore compared what the code does. `table(...)` ran it on made-up values, and the entry kept a digest of each value and of its JSON. A build was refused if a known value had other JSON, or known JSON another value.
[samples.patch](../attempts/samples.patch) has the code, its reasoning, and the tester's programs.

It refused all four changes, and settings from files too. Of 122 builds, 120 went from 0.9.0 to it and back; 0.9.0 itself refuses the restart of the other two.
With a held `HashMap` of 100,000 entries, `table(...)` took 1.8 s of CPU in place of 8.7 s, thanks to other changes in the patch. With a `ConcurrentHashMap` of that size it took 3.7 s in place of 0.01 s.

The wrong guess was that converting code has no effects. Within 20 minutes a tester had these finds, each in two runs of two. The first four harm an unchanged build that keeps every rule of 0.9.0's manual, and no patch removes their cause.

| Program | Find |
|---|---|
| `SamplesOverwriteRegistry` | A private constructor registers its object. Made-up arguments replaced the real items in the whole process, and "sword for 500" read "xyz for 60000" |
| `SamplesFixSettingTooEarly` | A converter fetches its setting at first use. That was now before the application had loaded it, so 7.000 read 70.00. Without a fallback, its class could never be initialised |
| `SamplesExhaustHeap` | `new Board(width, height)` got up to 90,000 for each, and the JVM died in `table(...)` |
| `KeptHashCodeRefusesRestart` | A value keeps a hash of an enum's constant, which differs in each JVM. Each restart was refused |
| `SwappedFieldsWithSamplesGoUnnoticed` | The samples were among the aliases of the `FORM` line, which are taken for the field's names. Two fields with equal samples could swap their stored names |
| `AcceptedChangeLocksOutEarlierBuild` | With over 512 samples, a rollback after `--accept` was refused |
| `RenumberedCatalogueGoesUnnoticed` | Items of a static catalogue could swap their codes, as in 0.9.0 |

The patch also ended the refused restart of a serializer that holds the instance's name (`FieldUses`). That part kept its digest among the aliases too, and went with the rest.

## Details beside the digest

The digests of 0.9.0 are stored, so new facts have a `FORM` line of their own, named `(details) FIELD`. That release keeps it as the form of a field that it lacks, and does not show it. It has no aliases, so it hides no swap of names.
A detail counts only against a build that has the same subject. A setting's subject includes its code's digest, so a change that has been accepted needs no second code. Nothing is run to find one.

| Gap | Rejected, on paper | Chosen |
|---|---|---|
| The creator of a class whose `@JsonValue` is a field was in no form, so a sword read as a shield | The usual digest initialises the enums that the code uses, which may fetch a setting too early | The same digest, with a switch's cases taken from class files (`EnumKeys`). A constructor that only assigns is plain |
| A held format's locale | The locale is often the machine's, so an unchanged build would be refused on another | Its rules for weeks, if the pattern has weeks |
| The order of a list of classes | Names would refuse a rename. Any order would refuse the restart of a build that fills the list from a `HashSet` | The order of the same names, if the code asks that list for a place |
| A `JsonNode`, and a collection that is passed to a helper | Counting all of it, unless it reaches a call that fills it. With the instance's name in it, or as a registry that other code fills, it would refuse restarts that 0.9.0 admits | Open. It needs to know which elements reach the output |

A new tester then showed that a common id, a record of one field with a check, counted as converting. Widening it was refused, as was a second service without the check, and it could not be read while the entry's shard was down.
Such a class needs no digest: its one field is all that it has, and a read already fails if the constructor changes that. So final classes of one field are exempt. Others keep those costs.

From the samples' patch we kept what leaves the digest as it is: the graph is put in order only where it leads to objects.
Examining each handler once for all fields seemed as safe, and was not. If a class's initialiser fills a held map between two fields, 0.9.0 has stored two digests, and the upgrade was refused. That part is out. [The tester's programs](../attempts/details-programs.patch) for these refusals are kept.

## What is left

- [What an earlier release never recorded](../bugs/unrecorded-by-earlier-release.md). That includes details, in the deploy that upgrades from 0.9.0.
- A setting that the application's code fetches from outside as it runs. A unit from a file and a cipher's key from a file are the same code, and the key must be free to change.
- An implementation that neither the writing nor the reading code makes or holds, and a `toString` that only the JDK calls.
- A change in the meaning of a plain number, which is in no class that the codec sees.
