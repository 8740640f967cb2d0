# A locale with digits of its own could not open PostgreSQL

Found by a model-run test of the clients. In `PersianLocaleCannotOpenPostgres` a member under fa-IR failed to start with an SQL error. The same test noted an obscure
error under `standard_conforming_strings = off`.

**Cause.** Numbers were formatted into the schema's script in the default locale. And the procedures write bytes as `'\x..'`, which that setting reads differently.

**Fix.** No statement of the store is formatted by locale. That setting is refused by name, at the start and in each call.

**Cost.** One more setting is read in each batch.

**Test.** `OpeningTest.aLocaleWithDigitsOrLettersOfItsOwnChangesNoStatement` and `stringsThatDoNotConformStopNewAndRunningMembers`. Without the fix, the first failed under fa-IR,
and the second did not get that refusal.
