# Four regressions from the fixes of legends and of `put`

**Found by** a model-run test of those fixes, within half an hour. No release had them.

| Program | Cause | Fix | Test, which failed before |
|---|---|---|---|
| `TechTreeHangsPayloads`, `CatalogueSlowsPayloads` | [The digest of a payload's state](setting-of-one-process-strands-timer.md) followed every path through a catalogue, and hung | A bounded walk first measures the payload. One that is over twice its JSON and 1,000 more has no digest. A first bound counted only objects, and still went through a large map of texts | `DecodedStateTest.whatReachesFarBeyondItsJsonHasNoDigest` |
| `DefensiveCopyStrandsTimer` | [A legend's kinds](legend-had-no-kinds.md) went by what a constructor makes of a collection, so an added `Map.copyOf` stranded timers | Only declared types count, any set reads any other, and maps have no kind | `LegendTest.aMapOrASetMayBecomeAnyOther` |
| `RenameBesideNamesakeStopsOldBuild` | [A merge](rollback-after-declared-rename.md) was sought among all enums of the payload | Only among the constant's siblings | `LegendTest.aNamesakeInAnotherEnumIsNoMerge` |
| `DeadMemberFailsRestoreOfBytes` | A service's restore in a table of bytes [asked the whole fleet](put-passes-what-constructor-refuses.md) | Only the commands ask | The program |

`CatalogueSlowsPayloads` measures time, so it is not kept. Its calls went from 3.7 s to about 10 ms.

**Left.** A payload's linked map or set loses its order in a build that declares a `HashMap` or a `HashSet`, as on 0.10.0.

If such a catalogue's classes are immutable, the check for that hung in the same way, also on 0.10.0. After 100,000 objects it now notes those that it has seen (`ImmutabilityTest`).

**Cost.** A type with any set is parsed for its legend.
