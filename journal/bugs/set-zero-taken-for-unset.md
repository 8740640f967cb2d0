# An old build dropped a payload's field that was set to 0

**Found by** a model-run test of 0.10.0, with `OldBuildDropsSetZero`. An added `Integer uses` of 0 became "unlimited" in a command that an old instance ran.

**Cause.** A reader takes null, 0 and false for unset unless the legend says otherwise. A type whose defaults were all among those never had its legend worked out, though a boxed field can hold two of them.

**Fix.** That short cut now needs fields that can hold only one. The opposite case, a null where the default is 0, had the same hole. Readers on 0.10.0 understand the fact.

**Left.** What 0.10.0 has stored has the very bytes of an unset `int`.

**Test.** `LegendTest.aZeroOrANullIsSetUnlessItIsTheDefault`. **Cost.** A payload with a boxed number or flag is parsed once more by its writer and by each reader.
