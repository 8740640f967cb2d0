# Reading back with the same behaviour

[The check on writing](json-codec.md#the-check-on-writing) compared a value with its decoding, field by field. In 0.4.0 it had three
exemptions, and ordinary code went through each:

| Exemption | What it let through |
|---|---|
| A collection is its contents | A `PriorityQueue` in a `Queue` field came back first-in, first-out, and the bid of 10 beat that of 500 |
| An object is its contents | One sword in `hand` and in `bag` came back as two, and a trade that is right on plain objects doubled it |
| `equals`, or Jackson's list of ignored names, may excuse a field | A stale `compareAndSet` passed on an equal id, and a deposit vanished |

## Collections

| Option | Verdict |
|---|---|
| Require the same class | It refuses `List.of`, `Arrays.asList`, every view, and a `HashMap` in a `Map` field |
| Store each collection's class | Stored bytes would choose classes to load, and older builds could not read them |
| List the classes that are harmless | `Collections.synchronizedMap` is one class whether it wraps a `HashMap` or a cache in access order |
| Read the JDK's fields through `Unsafe` | Newer JDKs warn of it, and mean to remove it |
| **Compare what the collection does** | Chosen. `CollectionRules` is its order, its comparator, and any other habit, such as a bound |

An application's own collection is also an object, so it must keep its class and its fields. Where a new element goes is compared only
if both sides can take one. So a `TreeMap` in natural order may go into a record, whose maps read back unmodifiable and in the same order.

The JDK hides three things that this needs. An unmodifiable view hands out the spliterator of what it wraps, which shows a comparator.
A synchronized wrapper shows what it wraps to an `ObjectOutputStream`; only such wrappers pay for making one. A `LinkedHashMap`
shows access order only by moving a key that is looked up, so the check looks one up, and restores the order if it moved.

Refusal alone would have been correct and useless: `Map<Slot, Item> worn = new EnumMap<>(Slot.class)` is how games are written. So
`KeptCollections` decodes into a new collection of the kind that the constructor put in the field. Refilling the constructor's own
collection was rejected, since it may be a shared constant. Earlier releases may have stored both "Ada" and "ADA" for a map that ignores
case. Such a value keeps its plain map, because sorting it would drop an entry.

Two insertion-ordered maps may differ in their order. Codecs sort keys on purpose, to get equal bytes for equal values.

## One object in two places

Storing references would change the format under older builds. So the write is refused, unless the object does read back as one, as with
`@JsonIdentityInfo`. Only a pair of which both sides can change is remembered. An immutable holder needs no entry, since any mutable
part of it is met twice by itself. So a value of records makes no table, and one `ArrayList` may be in two components of a record.

What "can change" means is the one judgement here. A `Date`, an `Arrays.asList` (which is also Kotlin's `listOf`) and a class with only
private fields and getters count as constant. Each can be changed, but `created = updated = new Date()` and a shared catalogue entry are
ordinary code, and refusing them would stop far more programs than it saved.

## Excuses

`equals` is no longer asked of an application's class, with any codec or in `compareAndSet`. Protocol Buffers' classes are the exception:
they keep sizes and hashes in plain fields, and their `equals` is generated from every field. A JDK object without `equals` used to pass
unless it was on a list. Now it fails unless its text or its serial form shows it to be the same.

At first a `@JsonIgnore` on a field's own getter still excused the field. Then a generated class had a `boolean goldA` beside an
unrelated `@JsonIgnore isGoldA()`, and lost it. Reflection cannot tell a field's getter from a method of that name, so only a mark on the field counts.
Kotlin, whose compiler writes the getter, keeps `@get:JsonIgnore`.

## A change that is never set

`Cell.get()` now returns one object. If a procedure changes it and never calls `set`:

| Option | Verdict |
|---|---|
| Drop the change, as before | Half of a trade commits |
| Store it | Code that takes the gold, finds the bag full and returns false relied on the drop. It would start to lose gold |
| **Fail the call** | Either kind of program hears of it at its first run |

The check costs a decoding, and only for a mutable value that was read and not set. Comparing with a second decoding alone would accuse
innocent code: an older value may lack a field whose default is the time, or that a getter fills in. So a value that this process did not encode
is also encoded as it is handed out, and has changed only if it differs from both.

## The differential test

`Shape` draws a class of one to three fields from a seed. Of seeds 0 to 5,999, release 0.3.0's own jars round-trip 2,681. A plain
`ObjectMapper` that passes over unknown names round-trips exactly the same ones, so `GeneratedShapesTest` uses that and needs no old jars.
Each build then read the bytes that 0.3.0 wrote, and wrote the same object:

| Build | The same | Wrong | Refused |
|---|---|---|---|
| 0.4.0 | 2,484 | 195 | 2 |
| with the fix for a private field that has only a getter | 2,647 | 32 | 2 |
| with the rule that a stored value must be reproduced, and computed getters told apart anew | 2,674 | 4 | 3 |
| with no renaming of an ignored field | 2,678 | 0 | 3 |

Most of the 32 were collections that Jackson fills through a getter. The last 4 came from joining a field such as `xPos` to its getter's
property `xpos`, which spread a `@JsonIgnore` to data that 0.3.0 had stored. The 3 refusals have a field named like `URL`, which a creator
spells otherwise than its getter does.

Seeds 6,000 to 11,999 found one more, which was [mended later](codec-second-look.md): seed 7,271. A private field named like `xPos` or `URL`, with a getter and an annotation such as
`@JsonFormat` but no `@JsonProperty`, is stored twice by Jackson, as `xPos` and `xpos`. Since 0.4.0 only `xpos` is written, and `xPos` is carried as unknown.
Both 0.4 releases read that rightly, but a 0.3.0 process reads the stale or missing `xPos`. Going back to Jackson's names would break what 0.4.0 has stored.

## What it costs

Microseconds for `Value.encode`, the best of 25 loops of 0.1 s, in three runs beside each other on a machine with a load of about 45
on 32 cores. The later build also has the other changes to the codec in 0.4.1.

| | 0.4.0 | Now |
|---|---|---|
| A record with 16 records, one field changed | 1.07, 1.43, 1.47 | 1.25, 1.07, 1.76 |
| The same, all new | 3.78, 2.86, 2.48 | 4.61, 2.54, 2.62 |
| A record with a map and a set of 8 | 1.37, 1.44, 1.39 | 2.45, 1.51, 1.48 |
| A bean with 16 beans | 4.39, 4.40, 4.55 | 6.10, 5.89, 5.97 |

Records with lists differ by less than the noise, and one with a map and a set pays about 0.1 µs in the quiet runs. Beans pay a third,
probably for the table of mutable objects.

The aim was also less code, and that failed. `Comparison` and `Structure` had 529 lines. With `CollectionRules`, `HiddenState`, `ExcusedFields` and
`KeptCollections` they have about 1,100. Most of the growth tells ordinary collections from special ones, or makes sorted ones work.
