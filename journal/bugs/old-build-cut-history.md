# An old instance's start cut the history

**Found by** a model-run test of the listed suspects: `OldBuildsStartCutsHistory`, J41. A deploy raised `keepFor` from 5 s to a day, an old instance restarted, and 20 records were gone for good. Changes and topics share that code.

**Cause.** One call both stated what a build needs and destroyed data, and builds make it at their start.

**Fix.** `keepFor` only raises the time, and logs a warning if a longer one stays. `shortenTo` lowers it, and the commands call that only after their question. Throwing instead would have kept the old instance from starting.
A topic's first `keepFor` may still be under the default week, which nobody chose. The rule is applied to each setting that the caller reads, and a setting's revision rises by the time that it adds.
Otherwise two small raises would outrank a large one that they had not seen.

**Cost.** A program that lowers a time must call `shortenTo`. No format changes.

**What is left.** A process whose library is 0.9.x still shortens. No store can stop it: it sends what `keep-history` of its release sends, and repeats that until the store agrees, so a refusal would hang its start.
So upgrade the library in one deploy, and raise the time in a later one.

**Tests.** `HistoryTest.anOldBuildsShorterTimeChangesNoSetting` and `SettingsTest` failed without the fix.
