# A shard's fast clock frees a request's name

**Found by** a model-run test of the fixes to the servers. **Open.**

**How it showed.** A shard's clock was a day ahead for a while. A deposit was then repeated under its name with a new time, within the retention. `outcomeOf` said `NOT_SO_FAR`, and it ran again. A retry with the stored time is refused as too old.

**Cause.** `Finding.of` compares the horizon with the id's own time, and not with `IssueTimes.bindsFrom`. A horizon that is later than now minus the retention has dropped names that still bind.

**Fix.** None was tried yet. Refusing such calls would stop all callers' ids for up to a retention.

**Test.** `FastClockFreesName`, which is expected to fail.
