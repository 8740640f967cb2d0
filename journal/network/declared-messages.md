# Messages from their declarations

## The problem

Each of 102 messages said its fields three times: as a record's components, in `write`, and in its family's reader. With
its tag's constant and method, that was 12 to 25 lines for one line of content, and the top of every list of duplicates.
No test pinned their bytes, either: a writer and a reader that changed together passed.

## Options

| Option | Verdict |
|---|---|
| Typed combinators, `of(KEY, Evict::key, LONG, Evict::member, Evict::new)` | Not built. The fields are still said twice, and each needs a lambda linked at start |
| Generate the code in the build | Not built. It has no cost at run time, but adds a processor module, and records cannot be given methods |
| Read the record's components by reflection, once | Chosen for the messages that are not on every call's path |

The old bytes needed only one annotation besides the tag: `@Fixed`, for numbers that were written at full width.
Checks that readers made, such as of a key's size at the directory, moved into the records' constructors.

73 messages are declared so. The core lost 500 lines, after adding 270 for `Form`, and the servers 325.

## What it costs

Thread CPU on JDK 17, three alternating runs on a busy machine.

| | By hand | Declared |
|---|---|---|
| The first 50 uses of seven kinds of message, in a new JVM | 15 to 18 ms | 70 to 78 ms |
| Writing and reading one directory message, compiled | 120 to 180 ns | 250 to 340 ns |

On JDK 25 the first uses took 115 to 125 ms in place of about 30.
A call to the directory is two messages, so about 0.3 µs more on a round trip that takes tens of µs of CPU. Forwards, their
responses, envelopes and the store's reads and commits stay as they were, since every call pays for those.

## Checked

The builds before and after were given the same 30,000 seeded inputs for each tag. They accepted the same ones, read the same
fields, and wrote the same bytes. The one difference: a count in `UsedTogether` or `Offer` that does not fit 32 bits is now rejected, and was cut short.
The samples of `MessageSamplesTest` were written by the hand-written code.
