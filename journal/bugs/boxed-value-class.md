# A Kotlin value class cannot be stored where it is boxed (open)

**Found by** a model-run test of the clients, with `BoxedValueClassCannotBeStored`. With `value class Id(val value: Long)`, a field of the type `Id?` or `List<Id>` passes `table(...)`, and each write that has an id fails. Nothing is lost.

**Cause.** There the compiler keeps an object of the class, whose only constructor is synthetic. Jackson and `KotlinClasses.findPrimary` both pass over those, so the write cannot be read back.
