# A date with a month's name was unreadable in another locale

**Found by** a model-run test of the clients, with `LocaleMakesDateUnreadable`. A German process stored `07 März 2027` by a `@JsonFormat` with no locale, and an English one could not read the key.

**Cause.** Jackson takes the JVM's locale.

**Fix.** A date that the process cannot parse is translated, if the locales that could have written it all mean the same (`NamedDates`). What is written is unchanged.

| Option | Verdict |
|---|---|
| Write in one fixed locale | The older processes of a German fleet could not read it during the upgrade |
| Refuse a pattern with names and no locale | It stops every fleet that shares one locale, for no gain |
| Try all of the JDK's locales | Tried. Loading 1,017 took 4.4 s on a busy machine, which could cost a lease. And `Mar` is May in Teso, so English did not read |
| **Try 50 common ones** | Chosen |

**Left.** Other languages are not translated. Croatian shares some names with Polish and Czech, for other months: a third process refuses them, but each of those reads the other's as its own, as before (`CroatianMonthReadsAsPolish`). The text does not say who wrote it.
A mapper's own date format, and a date as a map's key, are not translated.

**Cost.** The first foreign date loads those locales, and each is parsed with all of them. Not measured.

**Test.** `EveryProcessReadsTest.aDateWithNamesReadsInEveryLocale` and `aNameThatLocalesDisagreeOnIsNotGuessed`, which failed before the fix.
