# A shard that had never had an event raised a false gap

Such a shard does not age, so its cursors stood at serial 1. A shard knows what it has dropped by a feed's part, not by range. When a move joined two ranges of one part,
the quiet range's cursor lay before all that the other had dropped, and a consumer that kept up got `missed()`.

| Option | Why not |
|---|---|
| Every shard ages, or each that is read | Its data becomes version 4, which 0.8.0 cannot read, though nothing was ever filed |
| The cursor has the shard's time | An entry that is filed later may bear an earlier date, and would leave untold |
| The member overrules the store while it is less than the feed's time behind | Rests on clocks, and on a setting that can change |
| Drops are kept by range | A new stored form |
| **The cursor says that nothing had been filed, and the range's arrivals say where the first entry is** | Chosen. Arrivals already move with their range |

A backup has no arrivals, so after a restore their absence proves nothing. The mark is therefore the fence's random number, and counts only under that fence.
It takes the place of a count of drops that is 0, and is negative. 0.9.0 only compares that count for equality, and a shard whose count is 0 has dropped nothing, so it answers as before.

The mark was lacking, [until the store kept the fact](false-gap-from-unused-shard.md), on a shard where no key was ever used, for a cursor from before a rebuilt coordinator,
and once 1,024 ever newer members have filed in the range since the cursor.

A shard that had filed changes, which were then discarded, had stopped ageing too. It now goes on.
