# One rule for fields that a build does not know

0.4.0 to 0.6.0 [carried such fields](json-codec.md#fields-that-an-old-build-does-not-know) through an old build's writes: with the very object, with the key, or with a declared identity.
Each release mended the cases that the last check had found, and a check of 0.6.0 found seven more.

0.8.0 has [narrowed part 2](added-fields.md) to the objects that were read. That lost data, so 0.9.0 [brought it back](held-fields.md), but for registered procedures.

## The rule

**A build may read a value that it does not know whole, but writes nothing that could rest on it.**

1. No function is given such a value or argument, no caller such a result, and no `put` or `compareAndSet` replaces one (`Value.decodeWhole`).
2. A read may show one. The process then encodes nothing that can hold that type, and deletes nothing from a table that can, until it restarts (`OutdatedTypes`).

JSON, Protocol Buffers and an application's codec only say whether a value has such fields. What follows from that is in one place.

## Why it is sound

An unknown field exists only in bytes, and no code copies it from there. So an old build cannot double it, or put it on another object.

It could still drop one, in two ways. It could replace the bytes, which part 1 refuses. Or it could store a copy without the field, and have the original removed. For that, its program must
have seen the object. A decoding that was cut short reaches the program only through a read, which notes the type first. Such a decoding is never shared, so no fast path skips that.
The argument needs nothing about what the program does, or about which objects are the same thing. That is what every earlier rule had to guess.

Three things are outside it. A `delete` by a process that has read no such value, an `erase` and an expiry remove the whole value, as they do in the new build. A program can turn what it has read into
another type, or hand it to another process, and have a *new* build remove the original; the library then sees only writes of values that are known whole. And members of 0.6.0 keep their own rules until they are upgraded.

## Options

| Option | Verdict |
|---|---|
| Refuse to decode such a value at all | The simplest, with no state, and it closes the second gap above. But values that are stored with a removed field would stop reading, and an old build could not even show a player |
| Part 1 alone | A copy made after a `get` loses the fields. `RenamedPlayerLosesNewField` would leave a second player without gems |
| **Parts 1 and 2** | Chosen. Both had been rejected for refusing too much |
| Part 2 only for a while, or while the object lives | A number that was copied out outlives both |
| Keep a whole value's fields with its key | A reset, a swap and a payment are the same write. It doubled or swapped fields in three of the seven faults |
| Carry immutable objects that are stored exactly once before and after | It would pass moves of nested objects. But a record's root is rebuilt by every write, and it needs the weak maps, and a second implementation for Protocol Buffers |
| Let an old build remove an object with such fields | Selling a sword looks like turning it into a parcel or a result, which drops them |
| Pass over unknown fields that hold `null`, 0 or `false` | The new build's default may be `true` |
| Refuse every `delete` of such a value | A delete would have to fetch and decode, and a blind one does nothing that the new build's would not |
| Hand an old caller a result without its new fields | A claimed mailbox may be the only copy of its gems. The call ends as `AlreadyAppliedException`, and the receipt keeps the whole result |

`FieldCarrier`, `Attachments`, `Occurrence`, the guess of a value's origin and the counting of messages are gone. `@Identity` has no effect, and `Codec` has lost `encodeOver` and `checkUnknownFields`.
They are removed, not deprecated, so that a codec which relied on them stops compiling and does not lose fields quietly.

## What it refuses

`GeneratedModelsTest` makes each write in both builds and compares what they store and return. It now also makes results, twins, resets, moves and trades between keys, arguments, stale swaps
and copies of an earlier read, for both codecs. With `-Dmodels.count=150`:

| The old build's write | 0.6.0: refused | stored, but not as the new build would | **Now: refused** | **not as the new build would** |
|---|---|---|---|---|
| JSON: 4,500 procedures on what the new build wrote | 2,079 (46%) | 138 | 4,383 (97%) | 0 |
| JSON: 4,500 stale swaps | 0 | 2,777 | 4,343 | 0 |
| JSON: 150 copies of an earlier read | 0 | 77 | 147 | 0 |
| Protocol Buffers: 4,500 procedures | 1,682 (37%) | 132 | 4,407 (98%) | 0 |
| Protocol Buffers: 4,500 stale swaps | 0 | 0 | 2,635 | 0 |
| Protocol Buffers: 150 copies | 0 | 0 | 141 | 0 |
| Each codec: 3,000 writes on what the old build wrote | 0 | 0 | 0 | 0 |

The differences of 0.6.0 were counted, not traced one by one. The writes that still pass met no added field.

So the price is high. If a deploy adds a field in one step, old processes soon refuse nearly all writes of that class, and so does a build that is rolled back. One stray field in one value stops a process
that reads it from writing that class. A field that is added in two steps causes no refusal, and one that is listed in `@Retired` blocks nothing.

## What went wrong on the way

- An application's codec that wraps the JSON one had kept fields through the weak maps, and would have dropped them. So the built-in codecs' own `decode` and `encode` keep part 2.
- That made an owner outdate a wrapped type that its program had never read (`WrappedCodecOutdatesOwner`). The inner codec now reports to the decoding that is under way (`OwnCodecs`).
- A procedure could catch the refusal and end with an outcome of its own, which is final. The cell now remembers, and the refusal is thrown again.
- A subclass in its parent's field was reported as a newer build's field. The read-back now compares first.
- A copy [slipped past part 2](../bugs/hidden-copy.md) where a codec could not name its types.

A field that the old build knows, and leaves out when it is 0, has [a rule of its own](../bugs/stored-zero.md).

`DeployMisplacesFields` prepares its second case by having the old build remove an enchanted sword, outside its check. That is now refused, and the program ends there. It is the first half of the very loss that it looks for.
With the new build removing the sword, it passes. `UnknownFieldsTest.aProcessThatHasReadOneWritesNothingThatCanHoldItsClass` takes its place.
