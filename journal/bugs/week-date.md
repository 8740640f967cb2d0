# A date that was stored by its week read as another day

**Found by** a model-run test of the clients, with `WeekDateReadsAsOtherDay`. Under the pattern `YYYY-'W'ww-e`, an American process wrote 10 March, and a British one read 18 March.

**Cause.** The numbers of weeks and their days follow the process's locale. Each process gives the same text back, so no check can see it.

**Fix.** The library's mapper refuses a pattern with a week's number and no `locale` when the codec is made. A fixed locale would have changed what stored values mean.

A model-run test then found a text's pattern `\w+` refused too. Only a field that holds dates is judged now (`onlyADatesPatternCanHaveAWeek`, which failed before).

**Left.** An application's own mapper is not refused, since nothing shows whether its locale was chosen. Nor are the names of months, which are far more common, and nearly always tell their language.

**Cost.** Such a class must name the locale that wrote its values before it can upgrade.

**Test.** `ReproductionTest.aWeeksNumberNeedsALocale`, which failed before.

**On older Jackson.** The run of these tests on Jackson 2.16 then read the British week's day as 10 March, not the 18th. That release takes all of `en_GB` for a language, so two processes with different releases of Jackson disagreed.
Where Jackson drops the country, the class is now refused. The locale `en` gives that release's day in both, which `aWeeksNumberNeedsALocale` checks on each. The first advice was to name the language alone; a second reader showed that this changes the names of months.
