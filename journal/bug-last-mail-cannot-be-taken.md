# An empty `subList` is refused for no reason

**Open.** Found by a model-run test of the fixes to values. A bean that takes its first mail with `subList(1, size)` could not take the last, if it had another list of that type. It is new in 0.7.1.

**Cause.** An empty view has no element by which to find the list behind it, so any list that could be is held against it.

**A way, not tried.** Probe the other lists, if that can be done without changing them.

**Test.** The program `LastMailCannotBeTaken`, which is expected to fail.
