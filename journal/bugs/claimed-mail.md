# A claimed mailbox paid its new field at every claim

**Found by** a model-run test of the clients, with `ClaimedMailDuplicatesNewField`. An old owner ran `old = get(); set(EMPTY); return old`, and each claim collected the same 500 gems.

**Cause.** A whole value's unknown fields stayed with its key, and also went with the object into the result.

**Fix.** [One rule](../values/unknown-fields.md) replaces the carrying of unknown fields. The old owner does not run the command, and its caller does.

**Cost.** Old builds refuse [nearly all writes](../values/unknown-fields.md#what-it-refuses) of values that have a new field.

**Test.** `GeneratedModelsTest`'s edit "result". On 0.6.0, 42 such writes in JSON and 39 in Protocol Buffers differed from the new build's.
