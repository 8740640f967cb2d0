# A default that differs between processes refused the same build

**Found by** reading (J61), and shown by `DefaultOfOneProcessRefusesRestart`. The default was the first element of a `Set.of`.

**Cause.** The entry had only the default, so it could not tell other code from another JVM.

**Fix.** It also has a digest of each creator that has made the first default. A process whose creator is one of those is admitted with any default. It always stores the field, and reads a missing one as the first did,
as [one with another order](../values/defaults.md) already does. So a wrong guess changes no stored value.

**Left.** It is still refused if the first default was empty or 0, if Jackson itself writes the class, or until one process of a changed creator has drawn the first default.

**Test.** That program. **Cost.** About 40 bytes in the entry for each default that is not empty, and 27 more for each version of its creator.
