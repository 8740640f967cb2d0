# An old build dropped a stored 0

**Found by** a model-run test of the clients, with `OldBuildDropsStoredZero`. A new build gave players 3 lives by default, and stored a player with 0. An old build, which leaves that field out when it is 0, added a coin. The player had 3 lives again.

**Cause.** The check that a stored value is given back let any empty field go missing.

**Fix.** A write keeps such a field (`StoredEmpties`). The value that it replaces decides: if that stored the field, so does the new one, and if it lacked it, so does the new one. If it has no object of that class, the write's other keys
and its argument decide, so the field follows an item through a trade and into a result. A value that has it both ways is refused, unless what it stores is `null`, as imports often do.
`@JsonInclude` is now part of a model's digest, since an owner must not add a 0 to the `put` of a build that means 3 by leaving it out.

| Option | Verdict |
|---|---|
| Take a stored 0 for an unknown field, as Protocol Buffers do | It blocks every value of a class that has gained `@JsonInclude` |
| Once a process has read one, it writes the field in all values, as with computed getters | My first plan, and much shorter. But a new build may leave out its own default of 3. One dead player would then make the old process kill every other that it writes |
| Remember the very objects | A record is rebuilt by each write |
| **Decide for each write, by class and field** | Chosen |

**Left.** A 0 that the old build makes itself, from 1 life or in a new object, is left out and reads as 3 (`OldBuildWritesZeroAsDefault`). So is one in a copy that a program makes with `get` and a `put` to another key, and one under a codec that wraps the JSON one.
The first cannot be mended: a missing field is all that the old build's class can say, and it is [its meaning that has changed](unit-and-cipher.md).

**Cost.** Once a process has met such a value, each write of that type decodes and traces what it has read again. Not measured. Those values keep their empty fields until the class lists them in `@Retired`.
Between this build and earlier ones, the `put` of a class with `@JsonInclude` runs at its caller. That of a bean with `NON_DEFAULT` on the class is treated as one with a custom serializer is.

**Test.** `StoredEmptiesTest`. Eight of its nine cases failed before the fix.
