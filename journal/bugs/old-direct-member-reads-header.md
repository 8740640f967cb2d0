# An old member on PostgreSQL misread a value that expires

This was a known issue, and `OldDirectMemberReadsHeader` shows it. A paused member of 0.5.0 reads the database itself, so [nobody withheld the value](old-member-reads-header.md).

**Fix.** The procedures withhold it. A process now says in each call that it knows the header. For any other, a claim, a read or a scan of such a value fails, and its caller's call times out.

**What is left.** 0.5.0 and 0.6.0 send the database the same bytes, and 0.6.0 must go on reading its keys during an upgrade. So values are withheld only in a database that was new, or that came straight from 0.4 or 0.5.
A member of 0.5.0 that has outlived an upgrade to 0.6.0 or 0.7.0 can still misread, and the program shows that. No rule in the database can treat two identical calls differently.

**A second attempt, built and not kept.** `hides_headers` was made true in every database. The program then showed no fault: the old member's calls timed out. But both cases of `aReleaseThatKnowsHeadersGoesOnReadingThem` failed,
so a fleet of 0.6.0 or 0.7.0 would lose all its expiring keys to timeouts from the first new process until its last old one had gone.

| Considered, not built | Why not |
|---|---|
| Know 0.6.0 by the text with which it installs the schema | That shows only a process that starts after the upgrade, and not those that are being replaced |
| Withhold until an old process writes a header | A deploy that also begins to use expiry, or a gateway of 0.6.0, would time out meanwhile |
| Withhold once no old process has called for a while | A paused 0.6.0 looks the same, and a 0.5.0 that is only cut off from the coordinator goes on calling |

**Cost.** In such a database, a gateway of 0.4 or 0.5 cannot read keys that expire, nor can a process of 0.6.0 or 0.7.0 that is brought in later.

**Test.** `ExpiringValuesTest.anOldProcessIsShownNoHeaderWhereNoReleaseBeforeKnewOne`, whose four cases failed without the fix, and `aReleaseThatKnowsHeadersGoesOnReadingThem`.
