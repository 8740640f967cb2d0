# Arguments, results and events carry their own legend

## The problem

A table's entry refuses a build that would read its values in another sense. Nothing did that for a waiting timer, an event, a result or a call's argument: after a changed default, [one sword was ten](../bugs/payload-read-in-new-sense.md).

## Options

Only the last was built. The others were judged by argument.

| Option | Verdict |
|---|---|
| An entry for each topic and command | It reuses the most code. But a topic is first seen inside a procedure, so a misfit build would get ready and then fail its purchases. Each first `emit` would need the entry's shard. A change would be refused for ever, though the events are gone in a week |
| A digest of the class in each payload, and the class stored under it | The same need of a shard, for readers too |
| The digest alone | It tells only that something differs, so an added field would stop every old consumer |
| Write every field, and constants by name | It changes the JSON that other systems get, and does nothing for formats. It was later taken up for defaults that are not empty |
| All of the class's facts in each payload | No parsing, but an enum of 200 ordinals makes 200 facts, and a changed default refuses payloads that spell the field out |
| **The facts that this payload rests on** | Chosen. It needs no other process, and refuses only what would be misread |

Where to put them was the second question. A feed's entry has no room that 0.9.1 passes over. A timer's body has, but 0.9.1 drops it when it postpones the timer, and the argument goes to the owner without the body. A new format would protect nothing until the last old member had left.
White space after the JSON passes through every release, message and store unchanged, as the mark of a kept result already does. It has only spaces and tabs, so that a consumer on 0.9.1 that writes JSON Lines still writes one line. The price is a byte for each bit.

A fact is tied to an offset in the JSON, since two builds may have other paths for the same part. The reader works out its own facts for the same bytes, with the code that the writer used, and compares.

## What a model-run test found

| Find | Fix |
|---|---|
| A timer failed for ever after the class of a left-out default had gained a list, or a default constant had a new name (`SoundDeployStrandsTimer`). A reordered default list, and a left-out field with a new name, went unnoticed (`TimerPaysGemsForGold`) | A digest of a default was the wrong tool. A payload now spells out every default that is not empty, and so reads as it was written. Only a class that Jackson itself writes still needs the digest |
| Two fields, or two subtypes, that swapped their stored names went unnoticed | A name in the code is a fact if it differs from the stored one. It may change, unless another field or subtype now has it |
| Legends took a run of 10,000 small events past its 4 MiB (`LegendsStrandWaitingPayout`) | They have [the room that the commit has left](../bugs/legends-outgrew-commit.md) |
| A held field reached history in a call's argument, and an unset place of an array was unknown (`CanaryArgumentStopsOldWrites`) | The hold covers arguments, and such a place is judged as a field is |
| A converter that logs its instance's name strands the timers of the instance before it (`SettingOfOneProcessStrandsTimer`) | To leave a converter's settings out of legends would let a changed one be misread in silence. Since 0.11.0 [the same decoding lifts the refusal](../bugs/setting-of-one-process-strands-timer.md) |

## Costs

| | Bytes |
|---|---|
| Any JSON payload but a result that its key keeps | 41, and 66 since 0.11.0 |
| Each field that is left out as null or 0, once for each path | 25 to about 40 |
| Each other default, ordinal, place, form or differing name | 53 to about 70 |

A type with no such part, as most records, is not parsed. Any other is parsed once more by its writer and by each reader. Its first use examines its classes, as `table(...)` does. The time was not measured here.
An enum behind a converter adds a fact for each constant.

A form is a digest of code, so the entry's false refusals now reach payloads: a tidied serializer needs `@Retired` while old payloads remain, unless a table has accepted it.
A text that is itself JSON followed by a legend loses that white space in `argument()`.

## The simulation

`DeploySeedsTest` starts members with random builds that lack, have or drop a field, under crashes, pauses, delays and lost leases, and counts every confirmed write. It opens tables as a procedure's code would, since `table(...)` otherwise waits in real time.
No old build reads in part there. What a process has read in part is static, so all simulated members and all seeds of one JVM would share it.
`DeployTableTest` has those reads, and the other carriers. Both stores keep these bytes as they are given, so it runs on the bundled one.
