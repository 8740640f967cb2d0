# An old build drops a new field whose name another subtype has

**Open, and no fix was tried.** A model-run test of the fixes to the codec found it, with `RetiredListHidesSiblingsField`, in 2 runs of 2. Its control passes. The cause is from reading the code.

**How it showed.** A bag drops empty potions as it is decoded, and is `@Retired`. A new build gives blades a `level`, which potions have already. An old build's update is acknowledged, and the blade's level is gone.

**Cause.** Once a list has lost an element, `UnpairedFields` takes a name for known if any class of the family has it.

**A way.** Where stored objects have a type id, judge each by the class of that id.
