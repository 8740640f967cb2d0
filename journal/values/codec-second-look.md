# A second look at the codec

0.4.1 left four suspected holes, and a codec that had grown although it was meant to shrink.

## The holes

All four were real. About forty further models, written as a studio would write them and with real Lombok, found three more.
Seeds 20,000 to 23,999 and each 4,000 from 30,000, 40,000, 50,000, 60,000 and 70,000 of the differential test found two.

| Case | What 0.4.1 did | Now |
|---|---|---|
| A newer build makes `getLevel()` a field | An old build dropped `level` whenever it equalled the getter's result, which is nearly always | Written again, see below |
| A setter sorts a list, in a class that also has a set | The stored order changed unnoticed. A write that reorders such a list was always right | Refused, as in a class with no set |
| An unknown field holds a `@JsonIdentityInfo` id | After a swap the favourite sword was the stick. A removal left the id dangling, and a new object could take it | In doubt if an object that it may name is gone, changed or renumbered |
| `xPos` with `@JsonFormat`, which Jackson stores twice (seed 7,271) | Read rightly, but the second name went stale and counted as unknown for ever | Both are kept the same |
| Elements of a `HashSet` that differ only in how much they hold | Paired wrongly, so the set seemed to vary between decodings and was excused, with its unknown fields | Paired by all that both trees name, and then the largest first |
| A set whose elements have an encrypted field | Excused likewise | No excuse covers an unknown field |
| An old build sets a `oneof` whose stored case it does not know | The unknown case is written last, so it won, and the write vanished for newer builds | In doubt |
| A write-only getter beside a field that a subclass makes visible (seed 20,939); a setter that nothing writes, named like the field (32,645) | Read as the default | Read rightly |

Two were not mended, since the JSON cannot show them, and are in the known limits: a field that is added to a `@JsonUnwrapped` class, and a getter with
`@JsonProperty` that becomes a field.

### A getter's result, or a field?

0.4.0 stored computed getters, so `"level":5` beside `getLevel()` may be an old result or a new field. The bytes are the same.

| Option | Verdict |
|---|---|
| Drop it, as 0.4.1 did | Loses the field |
| Drop it only if it is 0 or false | Loses `tradable = false` where the default is true |
| Treat it as unknown | Every value from 0.4.0 would refuse rebuilt items for ever |
| Attach it to its object, without doubt | Right, but such values would stay on the path of trees for ever, which is ten times dearer |
| Mark the bytes that this release writes | An export or a 0.4 process loses the mark |
| **Once a process has read such a result, it writes that getter** | Chosen. It is what 0.4.0 did, and costs nothing for each object |

The price is that bytes depend on what a process has read. So a request's fingerprint leaves such getters out, and a `put` is encoded again at the owner.
The digest of a model had also taken a getter for a field, so that a newer owner stored an older caller's `put` as it came.

## Size

The aim was fewer lines in `internal/codec` than the 4,517 of 0.4.0, and it was missed.

| | Lines |
|---|---|
| Before | 5,147 |
| With the first seven fixes | 5,366 |
| One view of any container's parts, for comparing, digesting, sizing and sharing; one form for all leaves; one walk over annotations; one way to write for both bindings | 4,944 |
| One wrapper for filled collections, no class for a write's output, and the later fixes | 4,896 |

What is left is mostly cases that a test demands. The one large piece that could go is the direct binding of plain records, about 750 lines. Keeping only
its check by a copy would save about 480, and so meet the aim. That was timed by sending its reads and writes through the mapper. Three alternating runs
on a busy machine, in CPU time, for a record with 16 items:

| | Direct | Mapper, checked by a copy |
|---|---|---|
| The codec, its first write and read | 310, 350, 1,030 ms | 870, 940, 1,160 ms |
| The first 50,000 | 1.3, 1.6, 2.1 s | 2.6, 2.7, 2.9 s |
| A warm read | 1.9 to 2.0 µs | 4.5 to 4.7 µs |

So it stays. The shorter code uses streams and patterns to look at a class, and that costs a new process about 50 ms over 0.4.1's 270.

## Speed

Two members in one process called six servers on 8 cores, through the public API. The builds alternated, three runs each, while the other cores were overloaded.
Medians of the runs' medians. The list has 16 items (500 B) or 30,000 (1 MB).

| | 0.4.0 | 0.4.1 | Now |
|---|---|---|---|
| Record, 500 B: `put`, `put` with an id | 0.91, 1.03 ms | 0.89, 1.23 | 0.97, 1.22 |
| Record, 1 MB: `get` elsewhere, `apply`, `put` | 7.0, 6.4, 11 ms | 7.4, 5.4, 10 | 5.7, 4.8, 9.2 |
| Record, 1 MB: `put` with an id | 62 ms | 45 | **12** |
| Bean, 500 B: `get` at the owner | 3.0 µs | 7.0 | **3.2** |
| Bean, 1 MB: `get` at the owner | 5.0 ms | 7.0 | **2.8** |
| Bean, 1 MB: `put` with an id | 65 ms | 32 | **20** |
| Bean, 1 MB: `apply`, `put` | 19, 15 ms | 23, 17 | 26, 19 |

The two gains touch different calls, so each row shows one alone. A request's fingerprint built two trees to sort sets and maps, also for a type that has none.
And an owner forgot that it had checked a mutable value's bytes, so each local read encoded the value again. Reading the entry's flags for that would race with
the next value's, so the entry keeps the checked `Value` instead.

A bean's write is still about a third dearer than in 0.4.0, for the second encoding and the table of mutable objects. Dropping that encoding was considered. But an excused
field with a getter can make bytes that no reader reproduces, and they must not be acknowledged. A value with a set or a map still pays for one tree if its write has an id.

The shorter code was at first slower in two places. A record with a map took 6.4 µs to write against 3.6, until entries got a short path. A record through the mapper took
5.3 µs to read against 3.4, until freezing stopped asking each element whether it was a collection. Both are now level with 0.4.1, by CPU time in three runs side by side.
The manual's figures from `lab codec` were taken before the second change.

`lab calls` ran once for each build. Now and 0.4.0 agree within a fifth on 1 MB. The run of 0.4.1 was up to 45% faster there, which the alternating runs above do not bear out.

An import of 2 million lines of 550 B took 44, 49 and 73 s on those 8 cores, and 33 s on 24 overloaded ones, against an aim of 30. The codec is no part of it. Five in six of
the command's samples are on its one engine thread, spread flatly over acquiring, lending and stowing each key.
