# The last check of 0.12.0: records of clients' requests

A model that wrote none of the code recorded what clients sent and got back while processes failed under load, and held the record against each promise. **No run lost data or gave a wrong answer.** The five last runs made 3,962,121 calls under 106 faults. They did find late calls, and a first call that throws an exception which the Javadoc gives only to retries.

They ran the Java of 0434862c. The later 381835bb, on retired names in migrations, was not checked.

The check uses only the public API and the documented commands, and lives outside this repository. [A patch](check-0.12.0.patch) holds what this release added to it, with the new rules in its README. Every run first shows that 214 planted bad records get their verdicts, of which 39 are new.

## What is promised, and what checks it

| Promise | Source | How it is checked |
|---|---|---|
| An acknowledged write survives any crash (P1) | The brief, [Promises](../../docs/promises.md) | Everything is killed under load, and every key is read back |
| Each key is linearizable, also from copies (P2) | The same | A search for an order of each register's calls, and a graph of all calls on lists |
| A superseded epoch never reaches the store, and no key is handed out early (P3, P5) | The same | Only by their effects, with owners paused and cut off |
| A call ends by its deadline, and is never stale (P4) | The same | The time of each call, less the time for which its process stood still |
| A request takes effect once, and a retry gets the first outcome (P6) | Promises | Retries through other members, after a total kill, and in a restored cluster |
| Transactions are whole and strictly serializable, and a failed write changes nothing (P7) | Promises | The graph, and the banks' gold. Functions set their cells before they refuse or throw |
| A value reads back as written (P8) | Promises | Every byte, for a few records, text and plain bytes |
| One thread's writes keep their order (P9) | Promises | The order of each list and register |
| Expiry, history, feeds and timers (P10 to P13) | Promises | Two loads of their own |
| `watch`, `scan`, `getAll` and `putAll` | Promises | Each state that they show counts as a read |
| A query shows every acknowledged write and nothing uncommitted, with each unchanged key once and in order (P14) | Promises | **New.** Whole queries page by page, also of an index that is being created and dropped |
| A ranking or a mirror shows nothing uncommitted, and everything after `catchUp` (P15) | Promises | **New.** Views that live through the faults. At the end they must agree exactly with `get` |
| A migration and its rollback lose nothing, survive faults, and can be run again | [Migrations](../../docs/migrations.md) | **New.** Three tables go up and down under load, each time amid a fault. P1 to P9 and P14 hold throughout, and an export must show one version |
| An HTTP write applies once through any member, and a read is linearizable | [HTTP](../../docs/http.md) | **New.** HTTP and Java calls share keys and rules. Each retry goes to a member drawn at random |
| Calls that are run in batches keep P6, P7 and P9 | [The changelog](../../CHANGELOG.md) | **New.** Bursts of up to 300 transfers from each member on three or eight keys, with and without ids. Some refuse or throw |
| The data of 0.11.1 opens whole after one stop | [Upgrading](../../docs/upgrading.md) | **New.** One record spans the stop, with its retries, timers and consumers |
| A backup is one moment, and restores into any number of shards | [The store](../../docs/store.md) | The restored cluster gets the same checks, which now include indexes and rankings |
| The times in the table of availability | Promises | Calls on single registers, with 1 s of slack. A dead owner now gets 2 s, not 3 |

## The last runs

The seeds were drawn at random. Two or three runs shared 20 cores of a busy 32-core machine, whose load average was 64 to 110. In one sample of 15 s, each of those cores was 9 to 24% idle.

The first four runs had `MEMBERS=4 RATE=120 PACE=300000 TRAIL_RATE=40 MARKET_RATE=40 BATCH=150 HTTP_RATE=30 LOT_RATE=40`. The fifth had `MEMBERS=3 RATE=80 PACE=600000 TRAIL_RATE=30 MARKET_RATE=30 BATCH=80 HTTP_RATE=20 LOT_RATE=30`. Each migrated three tables up and back.

| Run | Commit | Seed | Seconds | Further settings | Calls | Faults | Lost or wrong | Late | Unverified first calls |
|---|---|---|---|---|---|---|---|---|---|
| Bundled | 0434862c | 693630 | 460 | `MIGRATE_SECONDS=60` | 855,290 | 24 | 0 | 12 | 0 |
| PostgreSQL | 0434862c | 730878 | 460 | `MIGRATE_SECONDS=60 SHARDS=0` | 940,099 | 29 | 0 | 8 | 1 |
| TLS, six replicas | 0434862c | 219802 | 420 | `MIGRATE_SECONDS=50 TLS=1 REPLICAS=6 SHARDS=1` | 894,662 | 16 | 0 | 6 | 2 |
| Bundled, from 0.11.1 | 0434862c | 814240 | 420 | `MIGRATE_SECONDS=40 UPGRADE_FROM` | 819,164 | 18 | 0 | 3 | 1 |
| PostgreSQL, from 0.11.1 | ca021332 | 891544 | 360 | `MIGRATE_SECONDS=25 UPGRADE_FROM SHARDS=0` | 452,906 | 19 | 0 | 2 | 0 |

"Late" counts reports, and one report can stand for all the late calls after one fault. So every one of these runs ended with status 1.

| Run | Applied writes in bursts | HTTP writes sent twice or more | Whole queries | Reads of a ranking or a mirror |
|---|---|---|---|---|
| Bundled | 31,266 | 6,412 | 4,996 | 4,643 |
| PostgreSQL | 46,480 | 7,001 | 6,008 | 4,967 |
| TLS, six replicas | 35,972 | 6,448 | 6,054 | 4,102 |
| Bundled, from 0.11.1 | 34,266 | 4,208 | 2,102 | 2,438 |
| PostgreSQL, from 0.11.1 | 20,179 | 2,214 | 2,507 | 1,935 |

## Earlier runs

These had six cores, three or four members, and 3,523,825 calls in all. None lost data or answered wrongly. Two more did not finish, through mistakes in the check.

| Run | Commit | Seed | Calls | Faults | Reports |
|---|---|---|---|---|---|
| Bundled, without the new loads | 1e8f2c74 | 6801 | 516,373 | 27 | 1 unverified first call |
| Bundled | 1e8f2c74 | 6803 | 416,751 | 10 | 4 late, 2 mistakes of the check |
| PostgreSQL, from 0.11.1 | d7135944 | 6804 | 355,206 | 16 | 2 late, 2 from one mistake of the check |
| Bundled with TLS, from 0.11.1 | d7135944 | 6805 | 489,024 | 12 | 4 late, 2 unverified first calls |
| Bundled, bursts of up to 600 and many moves of shards | 73bb6d03 | 6806 | 514,446 | 31 | 1 late |
| PostgreSQL, bursts of up to 600 | 73bb6d03 | 6807 | 622,161 | 28 | 10 late |
| TLS, six replicas, from 0.11.1 with kills in place of the stop | 73bb6d03 | 6808 | 196,461 | 7 | None |
| PostgreSQL, light load with no bursts | f2627572 | 6809 | 237,942 | 30 | None |
| Bundled, light load with no bursts | f2627572 | 6810 | 175,461 | 22 | None |

## Finds

**A first call can throw `UnverifiedRetryException`.** This came seven times, once on the jars of 0.11.1, so it is not new. Each call had a caller's id, took 0.5 to 2.6 s, and was on a key of the kind that the load erases. In the five cases that were looked up, an erase of that key began during the call. Probably the library sent the call again by itself, and met its own erased receipt. The exception says that the write took effect, and nothing in the records contradicts that. But the Javadoc of `Leasehold` says that only a retry throws it. It has no test, and is not mended.

**Calls were late on a busy machine.** In the last runs, most reports are of calls on registers that waited or failed for longer than the table of availability allows. Four are of feed items, one is of a timer, and one is of a `put` that took 831 ms under a timeout of 209 ms. Two runs were late even before their first fault, and the two light runs, which dealt only faults that have a time limit, were never late. That points to a lack of CPU. It does not prove it, since the light runs had no bursts and no third load either.

The worst case was a `remove-shard` with TLS and six replicas, which moved 445,000 records. 1,080 calls were late, and one key took no write for 5.9 s. An `add-shard` gave 5.2 s in that run, and 3.3 s in another. The promise for a resize is some tens of milliseconds as a rule. A quiet machine should repeat this under the same load.

## Where the check was wrong

Each of these was mended in the check, before the last runs.

- A delayed duplicate of an HTTP payment, whose first try had not been applied, ran 2 s after the last reading of its bank. That gave `wrong-balance`. Its result was exactly the balances that the check expected. Delayed tries now end with the load.
- A migration commits each value again, so a watch can show the same value twice. That is now allowed during a migration, and only on its tables.
- The first `table(...)` for a name now reads the store, and the check had counted that time into the next call's deadline.
- A retry that carries a versioned value through another build, or repeats an `update` of 0.11.1, may get no result. The manual says so, and the rules now excuse exactly those cases.
- An HTTP call's deadline is the client's own timer, so it is no longer checked.

## Not checked

- Power loss, since a kill drops no unsynced write. Nor were wrong clocks, a standby's promotion, members on PostgreSQL with no gateway at all, or the end of the receipts' retention.
- `replace`, `grow`, a rebuild of the coordinator, `trust-disk`, and the way back from the upgrade. No single run was long enough to deal every other fault.
- HTTP with TLS, and its queries, rankings, history, watches and rights.
- Migrations of timers, events and codecs other than JSON, `--lose-and-save`, and changes of a class with no version.
- Whether two queries agree with each other, since each is held only against the writes. Indexes had 150 keys in each table, and `placeOf` and `around` were not called.
- That a burst really shared its commits. The check sees only the callers' side.
- More than four members. Priorities and `clear` were not used.
