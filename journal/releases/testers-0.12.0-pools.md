# Testing 0.12.0's pools, series with loans and request ids

A model-run test, by a reader who had not written the code. It found no loss, no write that applied twice and no wrong answer.
It covered pools, series that take loans, an owner's backlog in slices, the ledger's second mark, `ArchiveCache`, `IdFilter`, `RestedNames`, the shards' `ReceiptFilters`,
and PostgreSQL's check of new names inside the commit.

## Real processes

Three members sent bursts of up to 600 commands and transfers to 3,000 keys: evenly, as a market, and into two banks. Half had a caller's id, and a tenth of those were up to 5 s late.
Each write added 1 to its keys and returned the counts, so each count had to be told to exactly one request, in its thread's order, and the last had to be the stored value.
Requests of all ages were retried through any member, a few with a new time. At the end every unknown outcome was settled, and a quarter of the answered ids were retried.

A fourth member kept taking the busy keys, and was paused and killed. Members closed, and a shard or the gateway was killed. A shard was paused, or PostgreSQL was stopped without a checkpoint.

| Store | Written by 0.11.1 first | Applied at the first try | Retries answered | Violations |
|---|---|---|---|---|
| Two shards of one server | 170,179 | 649,058 | 89,631 | None |
| PostgreSQL behind a gateway | 54,993 | 298,035 | 43,879 | None |
| PostgreSQL, with some members connected directly, and ten times the share of new times | | 141,528 | 17,403 | None |

The five cores were shared with other work, and many calls were refused for overload, so these runs say nothing of speed. PostgreSQL searched names by their index, and never scanned the receipts.

## The simulation, with small limits

The random runs have a few keys and a few dozen calls at a time. That is too little for a slice of 256 calls, a generation of `IdFilter` or a market's `RestedNames`. So they were run on a build with other constants:

| Constant | Shipped | Tiny | Small |
|---|---|---|---|
| `Arrivals.SLICE_CALLS` | 256 | 1 | 3 |
| `ArchiveCache.MAX_BYTES` | 128 KB | 100 | 900 |
| Both generations of `IdFilter` | 49,152 and 1,536 | 8 | 8 |
| `Traffic.BUSY_COMPANY` | 1,000 | 2 | 2 |
| `Batch.MAX_CALLS` | 8,192 | 5 | 8,192 |
| `Ledger.FEW_RECEIPTS` and `CROWDED_ROW_MILLIS` | 8 and 2,000 | 2 and 20 | 2 and 300 |
| `Players.OLDEST_ID_MILLIS` | 60,000 | 2,500 | 2,500 |

| Run | Seeds | Calls applied | Failed |
|---|---|---|---|
| Tiny, `--saves` | 900 from 7,100,000 | 1,353,162 | None |
| Tiny, `--expiry --feed --timers --stop` | 200 from 7,300,000 | 79,519 | None |
| Small, `--saves`, with 6 to 19 keys, twice the sessions, longer bursts and more markets | 400 from 7,200,000 | 1,300,577 | One undecided |

In seed 7,200,306 the search for an order gave up, among 2,297 steps on 18 keys. It found one once each landed write also had to take effect within 30 positions of its commit, which is a stricter demand.
So P2 and P7 held there. P9 was not judged then, and [held too](../testing/debts-0.12.0.md#seed-7200306).

Two planted bugs show that such runs reach the code. With a cache that ignores what its filter has forgotten, one of 85 tiny seeds broke P6. With a shard's filter that misses the receipts of a move, two of four ordinary seeds did.

`LedgerModelTest` is new. It checks retries against a key that is busy enough for the shipped constants. It caught three of four planted bugs; the fourth let the filter forget a receipt that was still cached.

## Changed tests

| Test | Is it as strict? |
|---|---|
| `IdFilterTest` | For safety, yes: no id that was given may be denied. It allows a hundredth of the false hits, over 1.25 generations in place of 1.5. That part is about speed alone |
| `BufferedCursorTest` | Yes. It makes the same comparison on real keys, and adds frozen buffers. Several buffers are now merged only in its case on RocksDB |
| `FamiliesTest` | Yes. It picks the file that it meant, and asserts the same |
| `SlowLogTest`, `HungStorageTest`, `OpeningTest`, `ReportsTest` | Yes. They follow a signature or the revision's number |

## Not tried

On real processes: shards with replicas, `add-shard`, a restore, PostgreSQL's failover, a short retention, and a delay on the network. Nor was a commit tried while PostgreSQL still builds the index of names.
