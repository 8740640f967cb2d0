# `put` and `import` took a value of the wrong type

**Found by** a model-run test of suspected bugs, with `PutLeavesKeyUnreadable` (J18). `499.5`, `[500]` or `null` for a `long`, a date that missed its pattern, and a bare `500` for the player each replaced a sound value with one that no build could read.

**Cause.** [The check](put-stores-unreadable-file.md) judged only texts, by patterns of its own. And the entry has only kinds, in which a `long`, a `Long` and a `double` are all "number".

**Fix.** Each build adds a line `TAKES` for each field and element: its scalar type or pattern, whether it reads `null`, a map's keys, and whether an id may stand for an object. `PartCheck` passes a part if any build takes it.
It has the codec itself read each scalar as that type, so the patterns are gone. Earlier releases keep the new lines as names to pass over, as 0.8.0 does with those of 0.9.0.

Asking a running member to decode the value would also run the application's constructors. It was rejected, since a repair is often made while none runs, and an import would send every line twice. [It was added later](put-passes-what-constructor-refuses.md).

**Left.** What constructors, serializers and required fields demand, a `Date`, a pattern with names, and equal objects in a set. A type that only a build on an earlier release has is not known, so a value that only such a build reads is refused.

**Cost.** An entry has one more line for each field, and is written once more at the upgrade. The `schema` command of an earlier release lists those lines. An import parses each scalar a second time; not measured.

**Test.** `ValueCheckTest.soIsWhatDoesNotFitItsFieldsType`. For the other side, `ReleasedCodecTest` has the check pass every value that earlier releases write for its generated classes.
