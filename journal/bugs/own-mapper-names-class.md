# With the application's mapper, stored bytes chose a class to build

**Found by** a model-run test of the clients, with `OwnMapperLetsBytesNameClass`.

**Cause.** The refusal of `@JsonTypeInfo(use = CLASS)` lived in the introspector of the library's own mapper, which an application's mapper does not have.

**Fix.** `TypeSurvey`, which visits every type for either mapper, makes the check. It also asks the mapper how it would resolve each type's id, which covers default typing and mix-ins.

Letting a class name through when the mapper's validator lists it was rejected. Jackson loads and initialises the class before some validators are asked.

**Cost.** Such a codec can no longer be made. Values that it stored read unchanged once the ids are declared as names; the changelog has the step.

**Test.** `ClassNamesTest.aMapperOfTheApplicationsIsHeldToTheSameRule` failed on 0.6.0's code. Its neighbour reads what both kinds of mapper stored.
