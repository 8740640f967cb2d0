# A renamed field read as 0 in a class that leaves out empty fields

**Found by** a model-run test of the clients, with `SparseRenameReadsZero`. With `@JsonInclude(NON_DEFAULT)`, 500 `coins` read as 0 `gold`, and a merge destroyed them.

**Cause.** A missing field was taken as normal for such a class, and only a write that set it was refused.

**Fix.** Reading fails for these classes as for any other. The first attempt also refused every `@JsonUnwrapped` holder, whose property is never stored under its name; those are passed over.

**Cost.** Such a class cannot read a value that has an unknown field and lacks a known one of the same kind, even if the two are unrelated. `@Retired` or `@JsonAlias` settles it for a field that was removed or renamed. An old build can meet it in a deploy too, as `SparseClassUnreadableInDeploy` showed. Those bytes look exactly like a rename's, so the refusal stays, and its message now names that case.

**Test.** `UnknownFieldsTest.aFieldThatMayHaveBeenRenamedIsNotReadAsZero`, which failed before the fix.

**Why that refusal stays.** The old class has `gold` and a left-out `fame`, and meets `{"gold":10,"gems":500}`. A build that added `gems` stores that, and so does one that renamed `fame`. To read it is right in the first case, and shows 0 fame for 500 in the second.
The writer could help by storing its empty fields whenever it stores a newer one, but it does not know which are newer; storing them always would undo the two steps by which a field is added. A refusal that loses nothing is the lesser fault.
