# Many subtypes refused an index, and wrapped ones left it empty

Found by a model-run test of the [fix for raw JSON](index-read-raw-json.md).

In `ManySubtypesRefuseIndex`, a class with 50 subtypes could neither query nor drop its index. That fix had listed each subtype's default for each field, in a name of at most 2,600 bytes. A definition now states the commonest default once, and then the exceptions. One that is still too long keeps only its types, and its queries [check the values](index-check-of-migrations.md).

In `WrappedSubtypesLeaveIndexEmpty`, which also shows on 0.12.0, any path into a subtype that is stored under its id was accepted, and the index stayed empty. Such a path must now name the id, as the JSON does, and one into a `WRAPPER_ARRAY` is refused.

**Cost.** None.

**Tests.** `FilingTest.theStoredNameIsFixed` and `IndexTypesTest.aSubtypeThatStandsUnderItsIdIsNamedInThePath`.
