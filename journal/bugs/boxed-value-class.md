# A Kotlin value class could not be stored where it is boxed

**Found by** a model-run test of the clients, with `BoxedValueClassCannotBeStored`. With `value class Id(val value: Long)`, a field of the type `Id?` or `List<Id>` passed `table(...)`, and each write that had an id failed. Nothing was lost.

**Cause.** There the compiler keeps an object of the class, whose only constructor is synthetic. Jackson and `KotlinClasses.findPrimary` both pass over those, so the write could not be read back.

**Fix.** `KotlinClasses.Instantiator` makes an empty object through that constructor, and Jackson sets its field. The JSON is what the write already made, such as `{"value":7}`. The class's `init` does not run at a read, as it does not for an unboxed field.

**Still open.** A class whose property has no plain getter, such as `UInt` or `Duration`, is refused as before. Storing its raw bits would need a [packing](kotlin-value-classes.md) in the entry.

**Test.** `ValueClassesTest`, of which eight cases fail without the fix. Others show that a changed box is refused, and that an unchanged build shares its entry with 0.9.1, 0.10.0 and 0.11.0.

**Cost.** None for other classes. An earlier release cannot read a value that has such an object.
