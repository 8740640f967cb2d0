# A codec that stores state

## The problem

Up to 0.7.2 the JSON codec left everything to Jackson, encoded the result again, and compared the two trees. From the differences it guessed what users'
getters, setters and constructors had done: a set probe, a pairing of set elements, a search for "times of our era", a wait for the clock to tick. Each of three
releases added a guess and new bugs with it. Seventeen of the open fault programs were the codec's: a setter that stamps the day made a key unreadable, a rotated cipher key did too,
a Croatian October read as a Polish November, and an old build stored a sword that had been traded away.

## The design

A type is described once, as a graph of shapes from a closed set. One engine on Jackson's parser and generator writes and reads them. The JSON is unchanged.

1. **State is stored.** A getter that provably returns a field is replaced by that field.
2. **Nothing comes from outside.** A write is read back and compared. That one check stands for all later readings only if the code is deterministic, so the class files must show
   that for each stored getter, and for whatever fills a field that is not stored. See [class files](class-files.md).
3. **Constructors and setters run, and cannot change stored state.** Each argument is remembered first. A class's field is put back, and a record's read fails. Added elements, and
   a record's other order, leave a value readable but not writable.
4. **A converted leaf is judged alone.** It must encode to what was stored, unless it never writes the same twice.
5. **A field is left out only if a missing one provably reads as the same.**

## Options

A study came first, with a prototype. Its figures are CPU time on a loaded machine, for a bean of about 480 bytes.

| Option | Result |
|---|---|
| Apache Fory 1.7.8 | About ten times faster with no checks (0.2 µs to encode). An old class's write turned 500 gems into 0. Binary, and 1.5 s at first use |
| Avro 1.12.1 by reflection | Binary, 0.7 s at first use, 6.6 µs to encode against 2.3 |
| A fingerprint in each value | 0.7.2 would take it for an unknown field, which ends the rollback |
| Run no setters | A setter that builds a transient index would leave it empty, in silence |
| Store fields and never look at getters | Accessors that encrypt would store plain text, in silence |
| The prototype: refuse every getter with logic and every field that is not stored | None of the 17 programs showed its bug. It refused 2.6% of the generated classes that 0.7.2 stores and three of nine Kotlin samples, failed 132 of 216 value tests, and was 7 to 10% slower on plain records |
| Hook Jackson's own bean deserializers (not built) | Every structural feature comes free. But plain records need the path without a mapper, which starts 0.6 s sooner, so there would be two engines again |
| **Own shapes, with callbacks from Jackson** | Chosen |

The prototype's weakness was that an own engine must redo Jackson's features. Two things bound that here. Whatever the shapes do not do, such as filters, merging or external type ids,
is a converted leaf that Jackson reads. And the objects inside a leaf are handed back to their shapes, so an item in a Guava list keeps all five rules. When that leaf is judged, each such
object is written as it was stored, so no comparison needs to understand it.

## What failed, and wrong guesses

- **"Always store a field, whatever `@JsonInclude(NON_DEFAULT)` says."** The prototype did so. 0.7.2 takes a stored `"lives":3` that it would leave out for a change, so by its code it could not have read such values
  during a deploy. A default that is a proven constant is therefore still left out. One that comes from outside, even from a setting, is stored, and 0.7.2 cannot read that while it equals its own default.
- **Hashes in place of snapshots.** They show that a setter sorted its argument in place, but cannot undo it. Snapshots can, and an immutable value is its own.
- **Passing over a fresh default by its field** in a compare-and-set, as the prototype did. One item that lacks its id would excuse the stored ids of all others. It is done for each object.
- **"An enum has no excuse for varying."** An encrypted enum would have become unreadable.
- **A copy in place of a decoding for all records** let a null `Optional` through, which reads back empty. Reading the code found it; the generated classes had not.
- **Only proven defaults in a request's lasting form.** `RetryWithNewDefaultSaysReused` takes its default from a static field, and still failed. That form now leaves out what two new objects agree on.
  A mistake there can only join two requests that share an id and both hold their builds' defaults.
- **"A left-out field is never a renamed one."** That ended `SparseClassUnreadableInDeploy`, and let 500 `coins` read as 0 `gold` again wherever no entry refuses the rename. Now only a name that the table's entry lists is above suspicion.
- **Padding as no addition.** `putIfAbsent("sword", List.of())` and `putIfAbsent("pets", List.of())` are the same code. Both now make a value unwritable until the field is `@Retired`.
- **Probing whether a constructor passes a list through a set.** One that sorts cannot be told from it, and an old build that sorts would destroy a player's order. Both read, and neither writes.

## The comparison with 0.7.2

`ReleasedCodecTest` runs both codecs on generated classes with three mappers: each reads what the other wrote, their request fingerprints match, and for each object
one field is removed, nulled, moved or added. Its first run, of 4,296 cases, had 200 faults, many of them its own. The real ones were a getter that wraps a field in an `Optional`, one field stored under two names
that disagree (the later one won in silence), a second name that 0.7.2 never writes, a null for a left-out zero, times as numbers in a map, and object ids behind an any-getter.
3,000 fresh seeds on JDK 25 found one more cause, in read-only fields. After that fix their 12,904 cases had no fault, and no class was refused.

## Speed

`./leasehold lab codec`, with both builds side by side on a busy machine, three times. Each cell is the median in µs, 0.7.2 → now. A run differs from the next by up to a factor of two,
so only the mapper's row is beyond doubt. Encoding alone is level within that noise (0.93 to 1.18 of before).

| | Change at the owner | New value | Read elsewhere |
|---|---|---|---|
| Plain record, 500 B | 1.6 → 1.3 | 2.7 → 2.7 | 2.5 → 2.0 |
| Plain record, 1 MB | 2,760 → 2,100 | 4,860 → 3,920 | 4,800 → 3,680 |
| Record through the mapper, 500 B | 6.9 → 1.1 | 9.6 → 2.3 | 3.7 → 1.9 |
| The same, 1 MB | 14,060 → 2,160 | 13,130 → 4,080 | 7,120 → 4,010 |
| Bean, 500 B | 9.9 → 7.4 | 6.3 → 5.0 | 2.9 → 2.1 |
| Bean, 1 MB | 19,390 → 16,360 | 15,970 → 9,870 | 5,690 → 3,540 |

The first version sent every object through the general path. In one run a plain record's change at the owner was then 27 to 35% slower than 0.7.2's. Objects whose fields are all plain now have a loop of their own.

Values that are mostly converted leaves, or whose setters copy their lists, were first 1.4 to 3 times slower than in 0.7.2 (a read of 16 dates and decimals: 7.1 → 17.6 µs). Now such a value is encoded once as a whole, and its leaves are judged
only if that differs (7.0 to 9.9 µs in three runs). Code that provably only looks at its arguments gets no snapshot (a bean: 6.3 → 2.1 to 4.9, against 2.8). A list of `@JsonValue` wrappers was still slower in 0.8.0: 1.3 → 1.8 µs to read, and 2.9 → 3.4 to write.

Each read encoded such a list again, to see that the creators had changed nothing. A wrapper whose one field is a scalar now has a shape of its own, which compares that field with what was stored.
These are µs of CPU for 16 wrappers, in three alternating runs on a busy machine. Each is the best of eight rounds. Wrappers of anything else are still leaves, and were not measured.

| | 0.7.2 | 0.8.0 | With `WrapperShape` |
|---|---|---|---|
| Records of a `long`, read | 1.54, 1.37, 1.49 | 1.72, 1.62, 1.63 | 1.33, 0.98, 0.96 |
| The same, checked write | 2.92, 2.62, 2.79 | 2.84, 2.98, 2.70 | 1.71, 1.55, 1.56 |
| Classes of a `String`, read | 1.35, 1.32, 1.25 | 1.71, 1.82, 1.65 | 0.84, 0.91, 0.83 |
| The same, checked write | 2.99, 2.98, 2.69 | 3.27, 3.19, 3.28 | 3.11, 2.69, 2.37 |

## What a model-run test found in the first version

| Find | Cause | Fix |
|---|---|---|
| A list was put back, and a transient sum of it was not | Putting back made an object that never existed | Such a field is not put back, and the read fails |
| A holder's setter stamped a `false` that was left out | Each class was judged alone | A field that another class's code may fill has no constant default, and is stored |
| A static `new HashMap<>(Map.of(..))` counted as a constant | A copy inherited "unmodifiable" | It does not |
| `items.forEach(found::add)` counted as a constant | A lambda depended only on what it captured | It depends on the call that is given it |
| A builder's changed default changed a written null | An empty field was left out without proof | It is stored unless its default is proven, and builders and factories are followed |
| An argument's stored zero came back in a result as the caller's default | Only tables remembered that a field is stored needlessly | The process remembers it for the class, in all codecs |
| A retry of 0.7.2's request said "reused" | Its fingerprint had the fields that are newly stored | A request's forms leave them out |
| An initialiser's `TreeSet`, a `HashMap` and a map keyed by dates hid from a table's entry | Outlines came from declared types | They come from what a decoded object holds |

## What is left

- A record whose constructor drops elements by the clock cannot be read once it would. Java cannot make a record without its constructor. The bytes are safe, and `@Retired` mends it.
- Two judgements of a leaf are not proofs. Text that differs at each write is not checked. A leaf that holds a set may give its elements, or the letters of a joined text, in any order.
- A value in which an id comes before its object is read as one leaf, so a setter's change in it fails the read and is not put back.
- `ExcusedState` stays, against the study's plan. An application's own codec may store a transient field, and a compare-and-set must see it.
- A float's stored digits are no longer kept. JDK 17 and 19 print some floats differently, so `float` and `double` are different kinds in a table's entry.
- A receipt of 0.7.2 does not match a retry whose argument has since gained a field, if another field holds a default other than zero. A fingerprint has room for two forms, and that would need a third.
- The code did not shrink: `internal/codec` grew from 7,943 to about 13,150 lines.
