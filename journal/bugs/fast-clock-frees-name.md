# A store's fast clock freed a request's name

**Found by** a model-run test of the fixes to the servers, as `FastClockFreesName`.

**How it showed.** A shard's clock was a day ahead for a while. A deposit was then repeated under its name with a new time, within the retention. `outcomeOf` said `NOT_SO_FAR`, and it ran again.

**Cause.** The horizon followed the store's wall clock, and so dropped receipts whose names still bound. A young shard hid them by the horizon that it tells.
On PostgreSQL one purge dropped them all, if the database's clock and a process's were ahead together.

| Option | Verdict |
|---|---|
| Refuse a caller's id while the horizon is later than the time from which its name binds | Our first guess. A raised retention and a restore of PostgreSQL leave just such a horizon, and a look-up cannot tell them from a fast clock. New requests would be refused for a day after each |
| Never move the horizon faster than the monotonic clock | Each outage would lengthen the retention for good |
| Go no further than the last request's date | One old id then held the purge back |
| **Drop nothing early** | Chosen. It refuses nothing, and changes no message or format |

**Fix.** Both stores drop receipts by a `RetentionClock`. It goes no further than the freshest date among the last retention's requests, and believes a step of the wall clock only once that has lasted for a retention.
A look-up hides an earlier request of the same name only if that is a whole retention older than the id.

A restore of PostgreSQL drops no receipt that the backup has. A name whose receipt it lost runs again under a new time, on data that lacks its first run.

**Cost.** Receipts can stay for up to a retention longer: after a step of the clock, after a start with no write, and while all ids are old. Each commit notes one date under a lock.

**Left.** A clock that is ahead at a process's start, or stays so for a retention, is believed if a caller's dates are ahead too, or if the process has written nothing for a retention. The first looks just like an outage.
Leaders and purging processes of earlier releases drop as before.

**Tests.** Three cases of `ShardTimeTest`, `RetentionTest.clocksThatAreAheadOfTheCallersDropNoReceiptEarly`, and `RetentionClockTest`, whose last case is what is left.
`RetentionTest.assertKeepsReceipts` waits for a purge after writing only old ids, so it now makes one plain write too.
