# A field that was renamed in an unwrapped class read as 0

**Found by** a model-run test of the clients, with `UnwrappedRenameReadsZero`.

**Cause.** The check for renames knew only the holder's own properties. So did `@JsonAlias` and `@Retired`, which its message advises.

**Fix.** A class takes over the properties, aliases and retired names of its unwrapped objects, with their prefix and suffix.

**Cost.** As for any class, a value with an unknown field and a missing one of the same kind is unreadable until one of those annotations settles it.

**Test.** `UnknownFieldsTest.norIsOneOfAnUnwrappedObject` and `anUnwrappedObjectsAliasCounts`, which failed before the fix.
