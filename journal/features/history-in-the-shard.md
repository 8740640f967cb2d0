# How a shard keeps history

"My sword vanished at 21:00" had no answer. The store cannot make a history by itself: many writes share one version, and a commit is often a
patch. So the owner attaches records to its commit, and the shard files them in the same step, as it does archived receipts. This page is about the shard's side.
All figures are from four virtual cores of a busy machine. Options without figures were reasoned about, and not built.

## One form of commit

`CommitForm.ATTACHED` ends each write with a list of attachments, each with a kind. A feed's events and timers can be further kinds, with no new tags.
A process or a group below level 0.9 gets the commit without them. That is safe, since such a group can have no setting, and would drop the records.

`ShardBench` on 300,000 keys, patch commits of a table without history, alternating with 0.8.0:

| | Leader, µs | 0.8.0 beside it | Leader, B allocated | 0.8.0 |
|---|---|---|---|---|
| One more pass over the writes to choose the form | 1.28, 1.43, 1.70 | 1.13, 1.29, 1.22 | 1,897 to 1,929 | 1,793 to 1,825 |
| One indexed pass in place of all four (kept) | 1.28, 1.20, 1.07 | 1.58, 1.10, 1.19 | 1,481 | 1,793 to 1,825 |

## The layout

| Option | Puts | Old records leave by | Why not |
|---|---|---|---|
| By key and version | 1 | A sweep, and a delete for each | Every record is read again and passes through the log again |
| In the log's order, with an index by key | 2 | A range, and the index as above or below | The second put serves a reader that does not exist yet |
| The log itself | 0 | | It is cut within minutes, and does not move with keys |
| **By table, era, period, key and falling version** | 1 | One range for each table | Chosen. A read seeks in about 17 periods |

The writes that share a commit share one stored record, so a hot key pays for its key's bytes once.

`HistoryBench` files commands that change 8 bytes. 50 million take 122 B each, and 51 B in RocksDB's files. In one later run on three cores, 100 million took 119 B and 46 B. A key's last 100 then came in 0.6 ms at the median, and in 24 ms after 200,000 writes; the slowest read took 48 ms.

The feed was to be an index of these records, by a counter in each. It became [a log of its own](feeds-and-timers-in-the-shard.md), and the counter went.

## Age

The clocks of this section were later [replaced by counting](../bugs/history-aged-by-another-clock.md). The periods stayed.

The first idea was to file by the shard's time, as receipts are. That time catches up at twice the real rate after an outage, so a record filed just after a long one
would have had half of its time. The leader's wall clock alone is worse: a moment in next year would drop everything. The owner's time need not rise from record to record,
and with backward deltas a hole rebuilds wrong values.

So records always go to the *last* period, and periods go first to last. No clock can then make a hole. A period's end is the later of the two clocks, and it is dropped by
the earlier. An end that lies in the future is lowered to the present, which is an upper bound too.

Periods' ids are aligned times, so that a move merges them. Ids of each shard's own would need no merging, but a restore from 12 shards would leave 200 periods to seek in.
The price: if the target has dropped a period that the source closed later, the source's part goes too. Each period is therefore kept half a period longer.
A source that closed it later than that (22 hours, for 30 days) loses it early if it moves just then, and the horizon says so.

## The setting

- A shard whose keys are sealed for a move confirms no setting, since the target may serve them already under the floors that went ahead.
- Eras were first ordered by revision. Turning history off while another member changed its time could then bring an era back, with a gap. They now only rise.
- A move sends `ExpectHistory` before its first record, which the target answers only at level 0.9. A replica of 0.8.0 cannot apply the floors.
- A setting takes two rounds. The first changes nothing, but waits for every shard's level, and marks each as "history is in use".
  That mark is the fact by which `erase` knows whether it must ask other shards.

## Erasing

| Option | Why not |
|---|---|
| The receipts' mark of erasure | It is purged with its row after a day, and history lasts longer |
| Delete a range in each period | Ranges are applied when the buffer drains, so a get still sees the record, and could write it back. A move's watcher does not see them |
| **A mark of its own that hides, until the leader has logged the deletes** | Chosen. It is an ordinary record, so it moves with its key, and outlasts elections |

The erased key's own records cannot name its partners, since its table may keep none. So a record with an argument has a *mention* for each partner, beside it,
and `erase` asks every shard. Each answers when a search finds no mention left.

## Reading

The guess was that the size of the database would matter. It does not: 0.5 ms for 100 records among 10 million, and among 50 million. What mattered was that a read of a range
waited for the write buffer to reach RocksDB, as a scan does. A support ticket is nearly always the first read for a while, and so would always have paid that.
`readFew` pins the database, and picks the key's records out of the frozen buffers on a thread of its own.

| Median and slowest, ms; one run each | Idle | After 10,000 writes | After 200,000 |
|---|---|---|---|
| Waiting for the drain, 10 million | 0.5, 10 | 31, 42 | 492, 504 |
| `readFew`, 10 million | 0.5, 11 | 2.0, 7 | 22, 28 |
| `readFew`, 50 million | 0.5, 8 | 2.0, 10 | 27, 40 |
| The same, while writes come faster than the buffers drain | 0.5, 14 | 12, 573 | 122, 170 |

The search is linear in what is buffered, so a shard that files well over 20,000 commits a second misses 50 ms on such a first read. The files were in the operating system's cache.

## Under `tidewater`

    ./leasehold lab sweep tidewater --members 2 --keys 100000 --rate 80000 --warm-up 15 --seconds 4 \
        --rates 200000,200000,300000,400000,500000 --server-jvm=-Xmx1500m [--history]

| Three alternating runs | Without history | With |
|---|---|---|
| Highest step with no error, thousands a second | 300, 400, 400 | 300, 200, 300 |
| Answered at 500,000 offered | 471, 474, 465 | 473, 465, 458 |
| Cores at 300,000 | 3.23, 3.07, 3.24 | 3.45, 3.69, 3.56 |
| Median write at 300,000, ms | 4.7, 2.7, 6.6 | 17, 136, 28 |

Eight JVMs shared four cores, and no step met the lab's limits on latency, with history or without. So this does not show whether 80% of the sustained rate is kept.
The CPU suggests about 89%, and the coarse steps 73%. It needs a real sweep on a quiet machine.
