# A timer's `int64` of 501 paid an `sint64` of -251

**Found by** reading [the fix for tables](protobuf-zigzag.md). `ZigzagTimerChangesMeaning` shows it.

**Cause.** A message that is an argument, a result or an event had neither an entry nor a legend. A table's entry also stopped at an `Any`.

**Fix.** The first field at each path of a payload has a tag with one to three spare bytes, which say how it is encoded. A reader with another encoding refuses it. The entry has the types that are listed for an `Any`, by their stored names.

| Option | Verdict |
|---|---|
| A legend in a field of its own | Every earlier release takes it for an unknown field, so a rollback would strand all timers |
| An entry for each command and topic | A topic is first seen inside a procedure, which cannot wait |
| Bits in the ignored end of a tag of ten bytes | Only some parsers take more than five |
| **Padding within five bytes** | Chosen. The codecs of 0.9.1 and 0.10.0 read four sample messages as equal ones |

**Left.** What an `Any` holds in a payload. Padding there would make it another `Any` for a reader on an earlier release. Nor are groups, fields whose numbers leave no room (from 2,048 for a text) or packed lists of 2 MiB marked.

**Tests.** `EncodingMarksTest`, `FieldEncodingsTest.soIsATypeInsideAnAny`, and the program, which failed before.

**Cost.** One to four bytes for each field, and one pass over the bytes for the writer and two for a reader. A reader on an earlier release takes its slower check.
`bytes()` and `argument()` keep the padding, since only the message's type could remove it.
