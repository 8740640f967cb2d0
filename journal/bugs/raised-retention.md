# A raised retention did not reach running processes

Found by a model-run test of the clients. In `RaisedRetentionPaysTwice` the retention went from 30 s to a day by the manual. After 45 s a retry was too old to tell, and the same name with a new time paid again.

**Cause.** Each process kept the retention that it began with: a gateway its own file's, a direct member's store the one of its first join, an owner the one of its last join.
On PostgreSQL every process purges, so the shortest one counted for all. An owner with the old one did not look for a name's older receipts, on either store.

**Fix.** The lease group's leader sends `RetentionIs` before each answer about the mark, and before each renewal of a member that another leader admitted. Owners and PostgreSQL's stores go by the last that they were told.
A store reads the mark before it opens, so a gateway's file counts only under a coordinator older than 0.7.1. A process whose last question about the mark had no answer does not purge.

**Options.** Adding the gateways to the manual's row would leave one old file enough to lose receipts. A retention kept in the database would have nobody to write it, since members behind gateways never connect.

We first sent it with every renewal. That is needless, and it shifted the simulation's draws so that `TwoBanksTest`'s mean was 9,942, under its bar of 10,000.

**Cost.** One message of a few bytes with each such renewal and mark. Nothing is purged from PostgreSQL while the coordinator is away.

**Not changed.** A bundled shard's leader goes by its own file, so the shards' servers must be restarted, as the manual says.
A tester suspected that a raise moves a young shard's horizon back. By reading, it moves only the horizon that members are told, and never behind the stored one, which alone drops receipts.

**An id dated `Long.MIN_VALUE`** timed out on PostgreSQL with "bigint out of range": a look-up negates the time to search by name, and the procedure takes `abs` of it. Times before 1970 are now asked for as 1 ms.

**Test.** `RetentionTest`. Its cases of an old file and of the earliest time were seen to fail without the fix.
