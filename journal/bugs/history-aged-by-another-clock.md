# History was dated by one clock and aged by another

A record bears the coordinator's time. A shard closed and dropped its periods by its leader's wall clock and its own logged time. Three bugs came of that,
and each fix added a rule: close by the later clock and drop by the earlier, lower an end that lies in the future, and never close before the last record's date.

The fourth: that last date was not replicated. A slow shard that restarted from a snapshot had forgotten it, took its period's end for one in the future, and lowered it.
When the clock was put right, the period looked old and was dropped. `HistoryAgeTest.aSlowClockThatIsPutRightAfterARestartShortensNoRecordsTime` found no record
after 155 s of its 160.

| Option | |
|---|---|
| Replicate the last date | Mends this case. But no rule can tell a record from the future from a clock in the past |
| Ask the coordinator for the time | One clock, but a wrong one still drops everything, and the shards would depend on it |
| **Count** | Chosen. Each `Age` step carries the time since that leader's last one, by its monotonic clock less the 2% margin. A period goes when it has been closed for the table's time |

Leaders' stretches do not overlap, so the sum is never too large. What an election or an outage leaves uncounted only keeps records longer. Merged periods take the lower age,
and the first step after a merge counts nothing, since it began before the merge. Wall clocks still name the periods, so that shards have the same ones. If a clock stands still,
a period is closed after twice its length.

The horizon is now the latest date among the dropped records, so a reader compares the coordinator's times with each other.

The price: a step in the log every 10 s while history is kept, and a restored backup keeps its records for the rest of their time, however old it is. Once a record
that is dated next year has been dropped, its shard's horizon is next year. I tried on paper to lower that by later records' dates, and by the reader's clock less the counted age.
Each gives a wrong value when the clock is slow at the time of the read, so the horizon stays.
Nor can `at` pass the horizon for a key that has a kept record from before the time asked for. After a move such a record can be left over behind a gap, which its checksum misses if the value came back.
That would turn an error into a wrong value.
