# A check of meaning in each value (built, and not released)

## The problem

A [form](forms.md) compares code, so it misses whatever changes a converter's results from outside: a fetched setting, a switched lambda, a catalogue that is filled at run time. 30 gold then reads as 3, and a sword as a shield.
The only design that covers all of these compares the results themselves, for each stored value.

## What we built

In [the patch](../attempts/check-in-each-value.patch), a write decodes its own JSON, and digests what each converted leaf became. The digests follow the JSON as white space, as a [legend](legends.md) does.
Each is filed under a digest of its leaf's name and JSON, so a tool's edit leaves no stale one. A reader that gets another digest fails, unless the field is in `@Retired`.
It covers tables' values, and not converting getters, object ids or payloads.

## Results

Each program ran once on real processes. The patch's `CheckRefusesSoundValues` has the sound games.

| | No check | Every leaf | Only leaves that become numbers |
|---|---|---|---|
| `FetchedSettingGoesUnnoticed` | misread | refused | refused |
| `SwitchedLambdaGoesUnnoticed`, `SettingInConcurrentMapGoesUnnoticed`, `SettingPassedToHelperGoesUnnoticed`, `ReorderedClassListGoesUnnoticed` | misread | refused | not run |
| `RenumberedCatalogueGoesUnnoticed` | misread | refused | misread |
| Sound: nothing changes | reads | reads | reads |
| Sound: an item is stored by its id, and its price changes | reads | **refused** | reads |
| Sound: a path is stored without its host, which changes | reads | **refused** | reads |
| Sound: a class is renamed | reads | **refused** | reads |
| Sound: a stable id is stored for a handle that each process numbers for itself | reads | **refused** | **refused** |
| Sound: a time of day is stored for the ticks since a process began | reads | **refused** | **refused** |

All six sound values that 0.10.0 wrote read with the patch, and 0.10.0 read all six that the patch wrote. So our guess that the check would end rollbacks was wrong.
It adds 64 bytes for each distinct leaf. A bag with one converted price went from 42 bytes to 107, and one with 40 from 1,312 to 3,873. Each write decodes once more, which we did not time.

## Why it is not released

It caught all six misreadings, and refused five of six sound games. Those refusals come on live keys, after the build has become ready, and the last comes at every restart.

No better digest can mend that. In `RenumberedCatalogueGoesUnnoticed` and in the catalogue with a new price, the same code turns the same bytes into an item with one other field. In `FetchedSettingGoesUnnoticed` and with the ticks, it turns them into another number.
One of each pair must be refused and the other read. They differ only in what the rest of the program makes of the result, which the library cannot see. Only the application's word could tell them apart, and that would be a new feature.

A digest of what a cipher decrypts to would also let a reader of the store test guesses of it.

## What it could not replace

From reading, and not tried:

- **The digest of code.** Older values have no check, and an older process neither writes nor reads one. So the entry must go on refusing, and `SettingOfOneProcessRefusesRestart`, `MachineLocaleRefusesRestart`, `ChangedCheckRefusesBuild` and `RenamedRuleRefusesBuild` stay.
- **`ClockMakesValueUnreadable`.** That read already fails loudly. A record can be made only by its constructor, so no reader can be given the buffs that it drops. Showing the rest would break P8, unless the class allows it with `@Retired`, as it can today.
  Refusing every constructor that looks at a clock would lock out stored values that read.

## Using a digest only to lift a refusal

The legend of an argument, a result or an event [has a digest of the decoded state](../bugs/setting-of-one-process-strands-timer.md). It refuses nothing: a reader with another form is let through if it decodes the same state.

## A second reading

A model that had not written this read the text and the digest's code. It checked that the patch applies to 33037d03, and did not run it again, so each figure still rests on one run.

- **The attempt was real.** The patch has the check and the sound games, and those are ordinary ones: a changed price, a changed host.
- **The argument holds for what it claims:** no check of code, bytes and decoded objects can refuse every misreading and read every sound value. Each of its two pairs differs only outside those three.
- **It does not show that the bugs must stay.** A check that refuses both of a pair, with `@Retired` to excuse a field, would give no wrong answer. It would fail live keys of programs that follow the manual, after their deploy has succeeded. We judge that worse, which is a choice and no proof.
- **Lifting a refusal is sound.** The digest has classes' names, fields' names, constants' names and the order of linked collections, so the same digest means the same objects, but once in 2^30. The two things that objects do not show, a packing and an excused field, are left out of it.
  It does not help a table: `table(...)` has no value to decode, so `SettingOfOneProcessRefusesRestart` stays. To tell the instance's name from a unit in one map takes either more analysis of code or [samples](forms.md#samples-built-for-091-and-taken-out), and both have failed.
  Undoing 0.11.0's two new details would end its part of that refusal, and bring back 30 gold read as 3, which is worse.
