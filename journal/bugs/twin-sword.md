# An old build duplicated a sword in place of its twin

**Found by** a model-run test of the clients, with `OldBuildTradeDuplicatesTwin`. `bag.remove(item)` took the first of two swords that differed only in a new field, so the enchanted one ended with both players.

**Cause.** Fields followed their object to any number of places, and nothing noticed that the twin was gone.

**Fix.** [One rule](../values/unknown-fields.md) replaces the carrying of unknown fields. The trade is refused.

**Cost.** Old builds refuse [nearly all writes](../values/unknown-fields.md#what-it-refuses) of values that have a new field.

**Test.** `GeneratedModelsTest`'s edit "twin", of which 2 in JSON differed from the new build's on 0.6.0, and `UnknownFieldsTest.noWriteUsesOrReplacesAValueThatHasOne`, which failed there.
