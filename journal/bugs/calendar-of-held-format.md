# A held format's calendar changed unnoticed

**Found by** a model-run test of 0.9.1's forms, with `CalendarOfHeldFormatGoesUnnoticed`.

**Cause.** Of a held format's locale, only the rules for weeks were recorded. A Thai one also numbers its years otherwise.

**Fix.** The calendar is a detail.

**Test.** `FormsTest`: "A held format gets a locale with another calendar".

**Cost.** A format in the default locale is refused on a machine with another calendar, which would write other years.
