# Six stops in a deploy, and the codec's goals checked again

Each of the six refused harmless work, and none gave a wrong value. No fix needs a new level.

| What stopped | Cause | Fix | Test |
|---|---|---|---|
| `SharedDefaultRefusesEveryWrite` | A `static final` field was judged by its type, and a record with a `List` might change | For a field that is being added, the object in it is judged. The entry gets its JSON, and a missing field reads as that in every build | `SharedDefaultsTest` |
| `MissedFieldStopsItsNamesake` | A call gave only the names of what its process had missed | It also gives the ways to its own fields and maps that can have those names (`Namesakes`) | `JsonSettingsTest`, `OldBuildsProceduresTest` |
| `UnsetPlaceInFormattedListStopsOldBuild` | Jackson reads such a list, and the check of that leaf took a further place for a lost element | It takes it for a field, as it does a further name | `FieldsInLeavesTest` |
| `RetiredLastPlaceIsNeverDropped` | `@Retired` has names, and an array has none | The entry has each place's names. A build drops a place if it retires all of them, and no new field may then take that place | `FieldsInLeavesTest` |
| `UnsetHashSetHidesResult` | Only a table's codec wrote an unordered default sorted | A result's codec does too. An argument's does not, since fingerprints rest on its bytes | `UnorderedDefaultsTest`, `OldBuildsProceduresTest` |
| `--retire` inside a `Map.Entry` | The entry had the types in it, and not where they stand | A remark says which is the value. A build of 0.9.1 must have opened the table | `FieldsInLeavesTest` |

The five programs pass unchanged. The last case was tried on an entry and a value's bytes, and not through the command.

## Options that were judged by argument, and not built

| Option | Why not |
|---|---|
| Take every shared immutable object for a constant | That changes what is left out, the fingerprints, and the defaults of entries that 0.9.0 wrote. An unchanged build could be refused |
| Send a missed field with its class's name | Builds may name a class differently |
| Count only fields that the entry lists as added | Most fields of an old table were added at some time. And the entry does not always record that a later build lacks one |
| Send paths | A class that holds itself has no end of them |
| Send the ways as a new part of the message | It needs a level. Among the names, 0.9.0 takes them for a field that no value has, and refuses as before |
| Have the old build compare a result's set in any order | An entry calls a set that keeps its order a list |

A namesake that the caller lacks too still counts as missed, since code may have moved the object there. So does one that it lacks in any place of the new build's class.

## Going back to 0.9.0

Five pairs of classes opened one entry in turn, on the jars of 0.9.0 and of this release, in three orders. Each build that 0.9.0 had admitted was admitted by both from then on.
One case is refused: a *record* whose field with a shared default was *added on 0.9.1*, and that then goes to 0.9.0. That release cannot see the default, and so cannot tell it from a changed one.
The build from before the field can go back.

## The goals of [storing state](stored-state.md)

| Goal | Verdict | Evidence |
|---|---|---|
| One engine, closed shapes, and refusals that name their mend | Met | `Shape` is sealed, and ASM reads the class files. Three programs below were mended as their messages say. The code grew, from 7,900 lines to over 18,000 |
| What 0.7.2 reads still reads. A rotated key needs no change | Met | `ReleasedCodecTest` and `RotatedKeyMakesSetUnreadable` pass. The changed tests had [a second reader](../releases/second-reading-0.8.0.md), by groups and not one by one |
| The cluster knows each table's fields | Met, but for one gap | [The risks are settled](table-entries.md#the-risks-that-the-prototype-left). [No design can tell](defaults.md) a zero that 0.7.2 left out |
| A field is added in one deploy | Met | `RollingDeployTest`: after 20,691 turns the database agreed with the clients' books |
| A value stops only its own key | **Missed after a rollback,** as the goal allows | Right answers win, and [the canary bears the cost](held-fields.md). After a rollback, lambdas of that class are refused until `--retire` |
| Earlier programs still pass | **Missed as they are written** | Of 26 on values, 22 pass. Four end at a refusal that they do not expect, [as on 0.9.0](../releases/release-check-0.9.0.md). The others were not run here |
| Other spellings read, and `put` refuses the report of `get --json` | Met | `StoredStateTest` passes. `SchemaCommandsTest` has the refusal, and the manual has [the report](../../docs/data.md) |
| None of the 17 programs shows its bug | Met | Below |
| A new tester gets no wrong value | **Missed so far** | The testers of 0.8.0 and of 0.9.0 each got some. None had tried these fixes when this was written |
| Plain records are no slower, and the rest are faster | Met by interleaved runs, after one change | Below. `lab codec` could not tell on this machine |
| `docs/values.md` is half its length | Met | 88 lines of 189, and 1,329 words of 3,291 |

Ten of the 17 pass unchanged. Seven end at a refusal before their check, and five of those were run again with one change each:

| Program | Change | Outcome |
|---|---|---|
| `UnstoredDateReadsAsToday`, `WeekLettersDependOnLocale` | The mend that the message names | They pass |
| `ClockInClassMakesKeyUnreadable` | The same | The class reads. The record's read throws and names the field, and its stored value is whole: the one exception in the goal |
| `AddedItemWithoutRunesIsStored` | Both builds' maps keep their order | It passes: the write is refused, and no sword is stored |
| `SparseClassUnreadableInDeploy` | The new build opens the table first, so nothing is held | It passes |
| `OldBuildWritesZeroAsDefault` | None | The refusal at `table(...)` is the fix |

## Speed against 0.7.2

`lab codec` ran alternately, three times each, on one core of a machine whose load was 60 to 170. These are µs, before the change below. 0.7.2's benchmark has no bean, so today's ran on its jars.

| 0.7.2 → now | Change at the owner | New value | Read elsewhere |
|---|---|---|---|
| Plain record, 500 B | 1.2, 1.4, 1.4 → 2.1, 1.5, 1.7 | 3.3, 3.1, 3.2 → 2.1, 2.6, 3.0 | 2.3, 2.4, 2.2 → 3.1, 2.7, 2.9 |
| Plain record, 1 MB | 2,250, 2,620, 2,100 → 3,960, 2,310, 2,560 | 4,600, 5,850, 7,260 → 4,270, 4,420, 4,850 | 4,460, 5,170, 5,200 → 4,530, 4,190, 4,610 |
| Through the mapper, 500 B, medians | 7.7 → 1.8 | 8.5 → 2.8 | 4.3 → 2.3 |
| The same, 1 MB | 13,000 → 2,550 | 12,460 → 3,960 | 6,670 → 4,250 |
| Bean, 500 B, medians | 13.9 → 10.1 | 8.2 → 6.3 | 4.4 → 5.0 |
| The same, 1 MB | 25,900 → 36,390 | 18,110 → 12,110 | 8,420 → 6,790 |

By these medians five cells miss the goal. But one build's runs differed by up to a factor of three. So the same benchmark methods were then run in one JVM, with a class loader for each release,
in 120 alternating slices of some milliseconds, by the thread's CPU time. Each figure is one JVM's median ratio to 0.7.2 over the last 60 slices.

| | Encoding alone | Change at the owner | New value | Read elsewhere |
|---|---|---|---|---|
| Plain record, 500 B | 1.01, 0.99, 1.01 | 1.02, 0.83, 0.97 | 0.79, 0.72, 0.76 | 0.85, 0.84, 0.87 |
| With no boxes | 0.92, 0.91, 0.91 | 0.94, 0.77, 0.89 | 0.75, 0.69, 0.72 | 0.87, 0.85, 0.86 |
| Plain record, 1 MB | 1.04, 1.00, 1.07 | 1.04, 1.03, 1.08 | 0.74, 0.77, 0.78 | 0.82, 0.83, 0.85 |
| With no boxes | 0.97, 0.94, 0.97 | 0.96, 0.99, 1.00 | 0.71, 0.73, 0.74 | 0.83, 0.86, 0.85 |
| Bean, 500 B, with no boxes | 0.95, 1.02, 0.98 | 0.87, 0.84, 0.90 | 0.76, 0.74, 0.80 | 0.74, 0.72, 0.75 |
| Bean, 1 MB, with no boxes | 0.60, 0.98, 0.98 | 0.90, 0.89, 0.88 | 0.70, 0.79, 0.78 | 0.71, 0.70, 0.70 |

One miss remained: a change of a plain record of 1 MB took 3 to 8% longer. Each `int` and `long` was boxed on its way from the field to the generator. Without that it is level.
`lab codec` was not run again after that change.
