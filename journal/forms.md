# Refusing every change that is not known to be safe

## The problem

A table's [entry](table-entries.md) listed what we thought could change, and admitted all else. Three testers in a row found 10, 13 and 17 ways past it or its neighbours
([their finds](testers-0.9.0.md)). The last open ones: a changed time zone read each instant nine hours early, a changed pattern read 2 January as 1 February,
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
| A map of settings with the instance's name refuses a restart, as does an id that is only logged | Open in 0.9.0. See [below](#settings-that-the-code-does-not-need) |
| One helper that fills a parameter hides every collection that is passed on | Open in 0.9.0. See [below](#091-comparing-what-the-code-does) |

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

## 0.9.1: comparing what the code does

Two more testers found four more settings that the digest passed over: a list given to a helper, a format's locale, a list of classes and a `JsonNode`. What the digest does not understand passes, so a fifth was certain.

| Option | Verdict |
|---|---|
| Refuse a serializer that holds anything but a closed set of shapes | It locks out unchanged builds that 0.9.0 admitted, and sees no file or property |
| A second, exact digest of all that it holds | It refuses the same build's restart once a registry has grown, or if a `JsonNode` names the instance |
| Keep sample JSON in the entry, and have each build read it | It would cover ciphers. But samples made of held names would copy an application's data into the entry, and its code would run on the thread that merges entries |
| **Keep digests of made-up values, each with a digest of its JSON** | Chosen (`Sampling`, `KeptSamples`) |

The first three were rejected on paper. A build is refused if a known value has other JSON, or known JSON another value. Samples that only one build has contradict nothing, so a cache or a growing registry need not be told from a setting.
`WorkingFields`, with its guess that a filled collection is a cache, could not be deleted: 0.9.0's digest must stay as it is for a build to go back. It no longer admits anything alone.

- **Fixed values are not enough.** They never name a currency. So all that the code can reach supplies values (`KnownValues`). `SampleSearch` finds one value that can be stored, and varies each place in it.
- **A catalogue's item has a price,** which may change while its id keeps its meaning. An object that two readings share counts only in the direction of writing, as does a subtype's name.
- **One sum for all samples beyond the entry's room** missed one changed unit among 2,000. The new unit was also a new sample amount, so the sums were of different values. Each place now has its own sum, and 128 more if it has many values.
- **They are among the aliases of the `FORM` line.** 0.9.0 keeps those and shows none. It would list a new line as a field.

The price: an application's code runs on made-up values at `table(...)`. And code that reads the same JSON as other values in each process, such as ids that it interns, is now refused until its field is in `@Retired`. Nothing tells that from a registry in another order, and the refusal is the safer mistake.

Of the first builds of `FormsTest`'s cases, 120 of 122 went from 0.9.0 to this release and back, each step in a new JVM. The other two have the instance's name in their settings, and 0.9.0 refuses their restart by itself. JDK 25 refused none. Another zone and locale refused three, each for a fact that 0.9.0 has too.

### Settings that the code does not need

Letting equal samples excuse a changed digest would have ended the refused restart, but admitted any setting that no sample reaches. So `FieldUses` shows from the instructions that a field is only logged, or that only fixed keys are looked up in a map.
A second digest leaves those out, and orders the classes in a set by their code, not their names. If it is known, the first may differ. An entry that only 0.9.0 has written lacks it, so such a build needs one last `--accept`.

### Time

Each field examined its handlers up to six times, and each time took four digests of the whole graph. Now each handler is examined once for all fields, the graph is put in order only where it leads to objects, and like fields share their samples.

| A serializer and a deserializer hold | 0.9.0 | Now |
|---|---|---|
| A `HashMap` of 100,000 entries, for one field | 8.7 s | 1.8 s |
| The same, for ten fields | 82 s | 1.1 s, in a warm JVM |
| An array of a million numbers | 16 s | 3.3 s |
| A `ConcurrentHashMap` of 100,000 entries | 0.01 s, unchecked | 3.7 s |

These are the thread's CPU times, in single runs on a busy machine.

## What is left

- [What an earlier release never recorded](bugs/unrecorded-by-earlier-release.md). That includes samples, in the deploy that upgrades from 0.9.0.
- A setting that changes after `table(...)`, or only for values that are not among the samples. Whether two programs agree on all values cannot be decided, and a file's keys cannot be listed.
- Outside settings of code that encrypts or writes another text each time. Sample JSON in the entry could show them.
- A class behind the code that gains a field in the same deploy: its values are then all new. Samples for each of its fields could show that.
- A change in the meaning of a plain number, which is in no class that the codec sees.
