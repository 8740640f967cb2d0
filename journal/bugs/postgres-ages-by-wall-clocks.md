# PostgreSQL aged history and feeds by wall clocks

A model's reading of the manual suspected the first case (J43), and a model-run test of the clients found the second (`DatabaseClockStopsFeedPurge`).

- When the database's clock and a process's both stepped ahead, as on one machine, records and unread entries were dropped at once.
- When the database's alone had been ahead, it had dated entries in the future. Each part's purge stopped at the first of those.

Filing and purging now share one time, in ageing.sql. It is the median of the database's clock, the purging process's and its own last value, so one clock cannot move it.
A stretch of over 15 s between two purges is noted as a leap, and does not count towards any age. When the time goes back, the feeds' round is noted, and all entries before it age from then.

| Option | |
|---|---|
| Count by processes' monotonic clocks, and file by that count, as the bundled store does | A record's filing time is also the horizon that `at` compares with, and hides a key's records oldest first. Both would need another column, and 5 s of records would share one value |
| Date records again once the clock is right | Rewrites an unbounded number of rows, and can put a key's records out of order |
| **Leave out the leaps** | Chosen. It needs no column, and holds for processes of earlier releases too |

`AgeingTest` fails in both cases without the fix.

The price: a commit with records or entries reads one more row, and an outage keeps records longer by its length. A step of both clocks by under 15 s still counts.
A record of history that was dated ahead by its writer, or by both clocks, stays until that date, with its key's later ones.
