# `request` denied an id whose name starts with a space

**Found by** a model-run test of the guards, with `RequestDeniesIdWithLeadingSpace`. It said that an applied request had not run.

**Cause.** The typed id was stripped, which made it another name.

**Fix.** It is looked up as typed. If that name has not run and starts with a space, the name without it is looked up too, since spaces get pasted. The answer names the id that was found, with a leading space as an escape.

**Cost.** None.

**Test.** `CheckedAnswersTest.aRequestIsFoundWhetherOrNotASpaceBeforeItIsPartOfItsName`, which failed before the fix.
