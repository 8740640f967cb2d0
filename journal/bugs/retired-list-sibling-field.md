# An old build drops a new field whose name another subtype has

**Found by** a model-run test of the fixes to the codec, with `RetiredListHidesSiblingsField`, in 2 runs of 2.

**How it showed.** A bag drops empty potions as it is decoded, and is `@Retired`. A new build gives blades a `level`, which potions have already. An old build's update is acknowledged, and the blade's level is gone.

**Cause.** Once a list has lost an element, `UnpairedFields` takes a name for known if any class of the family has it.

**Fix.** A stored object whose type id is that of a class which has stayed is judged by that class alone, and so is all that it holds. The id may be a field, or wrap the object.
A plain field that has the name of another hierarchy's id does not count as one. Only an object with no id is still judged by the whole family.

**Cost.** With the class known, an element that has an unknown field and lacks a known one cannot be read, since that may be a rename. That was already so while the list kept its size.

**Test.** `RetiredListsTest.aFieldIsUnknownAlthoughAnotherSubtypeHasIt`. Five of its cases were run before the fix, and failed. The one for `WRAPPER_ARRAY` came later.
