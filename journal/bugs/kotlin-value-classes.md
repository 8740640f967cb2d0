# A Kotlin `UByte` of 200 read as an `Int` of -56

**Found by** a model-run test of a studio's deploys, with `KotlinValueTypesChangeMeaning`. A `Long` that became a `Duration` made an hour's ban 1.8 ms.

**Cause.** A value class's field holds its raw bits, and the entry had all of them as plain numbers.

**Fix.** `Packing` takes the property's type from `kotlin.Metadata`. Every field has the result as a detail of its form, in entries and legends. [The design](../values/plain-facts.md) says why.

**Test.** `ValueClassesTest`, which also runs an unchanged class beside 0.9.1 and 0.10.0.

**Cost.** An entry has one more line for each field, and a Kotlin payload's legend 25 more bytes. `Int` to `UInt` needs `--accept`. A payload that a Java class wrote does not say that it has no packing, so a Kotlin class of the same name with a `Duration` still misreads it.
