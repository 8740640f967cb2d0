# A lost server's fast clock blocked its restore

A model-run test of the clients found it (`FastClockBlocksRestore`). A restore counted as declared only if `after_restore` ran after the cluster's last call. The two times came from two machines,
so an hour's error refused the restore for an hour.

The check cannot go: it is what refuses a copy that was declared a restore long ago. So the refusal now notes the lineage and the anchor's time in the database. If the lineage is another
while the anchor's time is the same, `after_restore` has run since, which needs no clock. That call also raises versions and the feeds' round past the noted time.
The horizon rises only as far as the process's own clock, since one in the future would refuse every request.

`RestoredVersionsTest.aRestoreAfterAFastClockIsServedOnceItIsDeclaredAgain` fails without the fix. The first try is still refused, and says to declare again.
