# After a declared rename, a rollback could not read the new build's timers

**Found by** a model-run test of 0.11.0's clients, with `RenamedSubtypeStopsOldBuild`. For subtypes, no release had this. A constant behind an ordinal, and a place of an array, had it since 0.10.0.

**Cause.** A legend had only the writer's present name. The new build knows the old name as an alias, but the old build cannot know the new one.

**Fix.** The legend also has the writer's former names. A reader whose name is among them goes on, unless it also has the writer's present name, which would be a merge.

**Test.** `LegendTest.theBuildBeforeADeclaredRenameReadsWhatTheNextWrote`, which failed before. **Cost.** 53 bytes for each alias of such a part that a payload holds.
