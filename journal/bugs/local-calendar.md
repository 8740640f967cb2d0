# A date read 543 years off in a Thai locale

**Found by** a model-run test of the clients, with `NumericDateDependsOnLocale`. A `Date` with the pattern `yyyy-MM-dd HH:mm` was written as 2027 in `en_US`, and read as 1484 in `th_TH`.

**Cause.** `SimpleDateFormat` takes its calendar from the locale, and the text does not say which it was.

**Fix.** A process whose default calendar is not the Gregorian one refuses to make a codec for such a pattern unless it names a locale. Forcing the Gregorian calendar would have misread what a Thai fleet has stored.
The patterns of `java.time` always count ISO years, and are not refused.

**Cost.** Such a fleet must name its locale before it upgrades. Values that it has stored still read wrongly in a Gregorian process until it has.

**Test.** `LocalCalendarsTest`, which failed without the fix. The program now meets that refusal in three runs of three, and counts it as a fault, so the test takes its place.

**Not changed.** The same tester saw on the codec alone that the letters `Y` and `e` follow the locale's weeks, and can make a value unreadable in another locale. Naming the locale avoids it.
`WeekLettersDependOnLocale` shows both on separate processes.
