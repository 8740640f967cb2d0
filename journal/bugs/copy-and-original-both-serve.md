# A moved database and its original both served

Found by a model-run test of PostgreSQL. In `CopyAndOriginalBothServe` one gateway started on the copy, and another on the original two seconds later. Both were admitted, and the original's writes vanished.

**Cause.** A process on the marked server was admitted without touching the mark, and first renewed it a second later. The process on the copy was waiting for the mark to stand still, and won in that second.

**Fix.** A process passes on answers only under a permit, which comes from a mark that names its server and was written in the last 2.4 s. So a start on the marked server writes a new mark, and of two rivals one loses the compare-and-set. A process that was paused or cut off from its database must renew the mark before its next answer too. See [one-database.md](../postgres/one-database.md).

**Cost.** One entry in the lease log for each start of a gateway or direct member.

**Test.** `OneServerTest.aStartOnTheOriginalJustAheadOfOneOnTheCopyShutsTheCopyOut`; without the fix both started. `PermitTest` stalls three processes at random, and checks that two servers never have permits at once.
