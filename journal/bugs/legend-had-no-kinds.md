# A timer's `String` read as `byte[]`, and its `List` lost its order

**Found by** a model's reading of the legends.

**Cause.** Those kinds write the same JSON again, so no reading can tell, and a legend had no fact on them.

**Fix.** A legend names the two kinds that take a text's or a list's JSON otherwise: bytes and sets. One more fact says that it does so, since those of 0.10.0 do not.
That fact replaces the one which only Kotlin's classes had, so a change from a Java class to a value class now shows too. An empty text and a single element pass, as does a consumer's own class.

**Left.** [Merged constants](../values/limits-of-deploys.md#merged-constants-in-a-payload).

**Tests.** `LegendTest.aKindThatReadsTheSameJsonOtherwiseIsRefused`, which failed before, and `ValueClassesTest.soTheyAreAfterAJavaClass`.

**Cost.** Each legend has 25 more bytes, and about 60 for each such field. A type with such a field is now parsed for its legend, and a reader on 0.10.0 parses every payload.
