# What a test of 0.12.0's values, API and upgrade found

A model-run test by a reader who had written none of the changes. Each probe ran once, on four cores of a busy machine.

**Found.** A field's move was written in some twenty ways, and run on 0.11.1 too. Four ways lost the gold silently, and one sound class read wrongly where 0.11.1 had not.
[All but one are fixed](../bugs/moved-gold-in-other-code.md). The move out of an inner object is a known issue.
From reading the code, the changelog also lacked the step for a table that once had `Codecs.json` and now has another codec.

**Held.**

| Tried | Result |
|---|---|
| The upgrade from 0.11.1 with three coordinators and a shard of three, under transfers, timers, sends, events, a consumer, history, a feed of changes and expiring keys. One old member was left running | All 56,558 requests were repeated under their ids afterwards. Each had applied once, and gave its first result. Every timer ran once, and all 18,900 events were there and consumed |
| The same with members directly on PostgreSQL | The same, for 7,353 requests and 2,443 events |
| The forgotten member | Its last read of a key came seconds before a new member changed it. Both sides' logs gave the step |
| Old `status`, `timers` and `backup` against new servers, and new `status` against old ones | Each gave the step. `status` also says that the cluster "is down", and the old `backup` was still trying after a minute |
| `retry()` and `retryAsync()` for eleven kinds of write, with lost replies, a failed retry, later writes and a change of owner | Each applied once |
| `update` under a used id with another text, a time to live, or after `erase` | Refused |
| Another kind of codec, and the 4,097th table | Refused clearly. Opening 4,096 tables took 2.8 s |
| PostgreSQL by URL and by `DataSource`, directly and through a PgBouncer that passes no prepared statements | Right answers. The server's keep-alive was 30 s, an operator's own stood, and the pooler's connections were left alone |

**Not tried.** `retry()` of a `putAll`, the way back, Kubernetes, gateways, several shards, a large store, the DNS cache, and a host that really vanishes.

## The first reproductions, run again

Each program that had shown one of 0.11.1's silent losses was run on the later code, once.

| What 0.11.1 did | Now |
|---|---|
| A setter that moved gold into a wallet lost it | 100 gold is read and stored. The program's last line reads the JSON as text, which is now refused, so it was changed to read raw bytes |
| A second `update` under one id did nothing | The old call does not compile. With two texts, the second throws `RequestIdReusedException` |
| Two services opened a table with different codecs | All four cases are refused, and the message names both kinds |
| Scans stepped over deleted keys | Another table's scans take 54 to 60 ms. Ten keys behind 60,000 deleted ones are listed in 540 ms, and in 98 ms on PostgreSQL |
| 10,000 tables slowed every command | A purchase takes 35 µs before and 36 after. The 4,097th table is refused clearly, so that program's own check fails. **Each table still keeps 28 KiB,** or 113 MiB at the limit |
| `hotkey` stayed wedged after an overload | After five times its capacity of 20,000 a second, on five shared cores, no call failed from the second in which the load fell |
| A bulk load exhausted two servers' heaps | [Not seen again](../store/heap-under-load.md#floods-on-the-least-heap) |
