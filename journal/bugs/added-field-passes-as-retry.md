# An order that differed in an added field got the first result

**Found by** a model-run test of suspected bugs: `RequestWithAddedFieldPassesAsRetry`. An order with 50 extra potions returned "bought", and did not run.

**Cause.** Only the fields that both forms had were compared, though the added one was set.

**Fix.** A call is a retry only if every added field is unset. Otherwise it is unverified, by an earlier release's receipt too. See [the design and its cost](../calls/kept-arguments.md).

**Tests.** `RetryCheckTest.aFieldThatOnlyOneBuildHasProvesNothingOnceItIsSet`.
