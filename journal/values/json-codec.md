# Values that read back, in every build

## The check on writing

Release 0.3.0 acknowledged values that could not be decoded (a computed getter, no usable constructor, a record as a map's
key) and values that decoded to something else (a subclass, a private field, a `Long` in an `Object`).

| Option | Verdict |
|---|---|
| Prove each type safe once | It cannot be done for subclasses, `Object`, constructors or users' codecs. It also refuses types whose usual values are fine. |
| Decode, and ask `equals` | Beans often have none, entities compare only an id, and a record with an array is never equal. |
| Encode twice, and compare the bytes | It misses exactly the fields that the encoder misses. |
| **Decode, and compare field by field** | It finds all of the cases, and can name the field. |

At the owner the decoding is not extra: it is the one that readers share, and the next write needed it anyway. With a binary
codec of 512 bytes, a command with its argument and result went from 0.40 to 0.5 or 0.6 µs, and the CPU of a new process over its
first 50,000 commands did not grow.

A type that can never be read is still refused at the write, and not when its codec is made. Programs make codecs in static
initialisers, where a refusal stops the whole service for one bad result type.

Kotlin is bound through its primary constructor, whose properties the compiler declares as the first fields.
`jackson-module-kotlin` was the alternative. It needs `kotlin-reflect`, and it names a property `isBanned` where 0.3.0 stored
`banned`, so adopting it would have turned stored fields into unknown ones.

## Fields that an old build does not know

This is how 0.4.0 to 0.6.0 carried them. [A refusal has replaced it](unknown-fields.md).

0.3.0 merged JSON trees by position. So a swap of two slots left each enchantment in its slot, and a trade erased it.

| Option | Verdict |
|---|---|
| Refuse every write of a value that has unknown fields | Safe, but the old half of the fleet fails for the length of the deploy. |
| Match objects by their contents, across the write's keys | It cannot tell two swords apart that differ only in the new field, nor follow an object through `get` and `put`. |
| **Tie the fields to the decoded object, by weak identity** | It follows moves, trades, arguments and results with no guess. |

Jackson's serializers tell their generator which object they write. So a wrapped generator gives each JSON object's Java
object, with no module and for any mapper. The unknown fields are what is stored and missing from the value's own encoding.

Identity is lost when a record is rebuilt. `new Item(7, wear + 1)` may be the same sword or another, and no rule on the
JSON can tell. Release 0.4.0 tried. It passed the fields to an object that held the old one's very `String`, unless a text or a
field named like `id` differed; to an equal object in the same place of a `put`; and to an object of collections alone in the same place.
The first gave a broken sword's enchantment to the fresh sword that replaced it, and the other two are the same guess. All three are gone.
`FieldCarrier` accepts the very object, the key and a declared `@Identity`. Everything else fails, and an old owner then leaves the
call to its caller.

One case has no input to compare with: an object that an earlier call read is rebuilt into another key.

| Option | Verdict |
|---|---|
| Doubt every new object of a class that the process has seen with unknown fields | Sound, but an old build could then grant no item for the length of the deploy. |
| Doubt it while such an object is alive | The outcome would depend on the garbage collector. |
| **Doubt it if it holds the very string or list of such an object** | Sharing is used only to refuse, so it cannot misplace a field. It misses a copy of numbers alone. |

`GeneratedModelsTest` applies one random edit to both builds' objects and compares the outcomes. Its models have no
`@Identity`, many classes have no text, and each class gains up to two fields, so its failures are near the worst case. Over 150 models,
with no wrong outcome in either release:

| The old build's edit | 0.4.0: stored | failed | **Without the guesses: stored** | **failed** |
|---|---|---|---|---|
| a field of the whole value | 444 | 0 | 444 | 0 |
| swap, add or remove objects | 1,709 | 209 | 1,695 | 223 |
| change a nested object | 457 | 489 | 371 | 575 |
| replace a nested object | 163 | 482 | 162 | 483 |
| several of these | 885 | 1,162 | 818 | 1,229 |

So the guesses bought 168 writes of 6,000. The test had not caught them, because its replacements never reuse the old object's strings.

It found one wrong guess: that a key always names its value. Two values that swapped keys and were then rebuilt left their
fields behind. A value that shares more parts with another key's than with its own now fails. Values of numbers alone that are
swapped by rebuilding still leave their fields with the keys, since that is also what a payment looks like.

A renamed field shows as one unknown and one missing. Reading fails if their kinds could match. Failing only the write was
rejected, since a read of 0 gold is a wrong answer too. The price is that a removed field and an added one of the same kind
need `@Retired`. Overloading `@JsonIgnoreProperties` for that was rejected: classes list names there without wanting data dropped.

Objects with unknown fields are dear. With one in each of 16 items, a write took 67 to 150 µs (0.3.0: 56) and a read away
from the owner 41 to 72 µs (0.3.0: 5). The profile is flat but for the trees and the weak map, about a fifth and a third. It
lasts for a deploy, so it was left.

## Reproducing what is stored

0.4.0 compared the stored tree with its own encoding only to find unknown fields, and skipped even that if Jackson reported none. So a known
field that decoding had changed was stored changed: a new constant as its fallback, a list without its duplicates. The comparison now
covers every field (`RoundTrip`).

| On a difference | Verdict |
|---|---|
| Put the stored form back if the write left the field alone | The function has already computed with the wrong value. |
| Fail only writes | A ban reads as ending in the year 59055, and a `put` into another key stores the damage anyway. |
| **Fail the decoding** | One place, which covers reads, writes, arguments and results. |

The price is that a deliberate conversion must be declared. `@Retired` on a field that the class still has does that, in place of a new annotation.

Equal bytes would have been too strict. What had to be allowed: the order of sets and of lists that a getter makes from one; `5` as `5.0`;
aliases of constants and subtypes; `null` as an empty collection; and floats, which JDK 17 and 19 print with different digits. A field whose
form differs between two decodings, as an encrypted one does, cannot be compared and is passed over. One wrong guess was that equal
numbers always suffice: a mapper that writes times as numbers gives milliseconds back as seconds, so a time must keep its very text.

A plain record is not encoded again. Its forms note anything inexact as they parse, and compare what the constructor kept with what it was given.
Other types pay for one encoding at the first reading of each value. Microseconds for 16 items, the best of 40 loops of 50 ms on a machine
whose load was above its number of cores; three runs for plain records and one for the rest:

| | 0.4.0 | Now |
|---|---|---|
| plain: a read away from the owner | 3.1 to 3.3 | 2.4 to 3.5 |
| plain: a write at the owner | 1.1 to 1.6 | 1.1 |
| mapper: read, write | 2.1, 4.7 | 3.3, 5.1 |
| an unknown field in every item: read, write | 21, 55 | 35, 49 |

In two earlier runs the plain read was 13% slower than 0.4.0's, so the difference is within that machine's noise. A read with unknown fields
now decodes twice, to learn which objects are shared singletons. 0.4.0 judged a class by its first object, which is wrong for a class that shares only some.

Protocol Buffers get the same rule on the wire: every value of a known field must be in the message's own encoding.

## Computed getters

0.4.0 stored them, so a removed one looked like a newer build's field for good. Marking them in the JSON would have given running 0.4.0
processes an unknown field in every such object. They are no longer stored. Whether a getter is computed is asked of the deserializer that
Jackson has built: asking `couldDeserialize()` was the guess that made a private field with only a getter read as 0. A result that an earlier
release stored is dropped if the getter still gives it. Anything else under that name may be a newer build's field, and is carried.
Dropping it [lost data too](codec-second-look.md).

## Names that another process cannot parse

jackson-core 2.21.0 and 2.21.1 cannot parse an escaped emoji in a name. Parsing each value before its commit would not help, since the
reader may be the one with that version, and it would cost plain records their check by a copy. Those two versions are refused.

## Plain records without the mapper

Starting Jackson's mapper was most of a JSON table's cost in a new process, and compiling it most of the rest. Both designs were
built. The mapper alone is 9c82755. A record of 493 bytes with 16 items, on 8 cores of a shared machine, the best of five loops of 0.3 s:

| | 0.3.0, unchecked | Mapper, checked | **Direct binding, checked** |
|---|---|---|---|
| making the codec and the first write: CPU, classes | 541 ms, 1,350 | 566 ms, 1,464 | 191 ms, 460 |
| process CPU for the first 1,000 rounds of argument, write and remote read; three runs | 2.1 to 2.2 s | 2.1 to 2.2 s | 0.9 to 1.0 s |
| the same for 50,000 | 4.6 to 4.7 s | 4.8 to 5.0 s | 2.3 to 2.5 s |
| a write at the owner | 9.8 µs, 4,920 B | 5.3 µs, 4,296 B | 1.3 µs, 1,376 B |
| the same on 1 MB | 12.9 ms | 11.8 ms | 2.7 ms |
| a decoding | 4.6 µs | 4.6 µs | 1.9 µs |

Warm times on that machine varied by up to half between runs; bytes and classes did not. The floor for a write is the encoding,
1.1 µs in the last column. The check is a copy through the records' constructors, since only they can change a value whose leaves
are exact. A decoded list is of a class that is known never to change, so an untouched one is neither copied nor walked.

The checked mapper is no slower than 0.3.0 because it no longer scans the old bytes for unknown names on each write: decoding
reports them, and the value remembers.

The price is a second binding of about 700 lines. It still uses Jackson's parser and generator, leaves every conversion to the
mapper, and is tested against it for equal bytes and for 600 odd inputs.

## Sharing a decoded value

An owner's read allocates nothing only if the value can be handed to every reader. A record's lists, sets and maps are
decoded as unmodifiable, so its type almost settles that. The exception is a constructor that says
`items = new ArrayList<>(items)`, or gives a missing list a modifiable default, which no type shows. The first answer was to
build two samples of each such record and look at what they kept (3a8909c). A constructor that swaps the list only for
certain contents escaped that, and one reader's edit would then have reached all others. So the codec walks each
decoded value once, and shares it only if every field is final and every collection unmodifiable.

## What a value takes of the heap

A decoded record took six times its bytes, and a string takes the same as its bytes, so no constant will do. Measuring each
value would decode every loaded key on the engine's thread. `HeapGauge` measures one in 32 and keeps a ratio for each power of
two of size. It decodes a sample twice and counts only the objects that differ, so a catalogue that all values point to counts
for none. Its state belongs to one member's table, since a static one would keep simulation seeds from replaying. Its test holds it
within 0.85 to 1.4 times what JOL measures, for seven shapes.

Each codec has its own mapper and type cache. Jackson's shared ones kept applications' class loaders alive.
