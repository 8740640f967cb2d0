# The independent check

The lab and the simulation were written with the implementation, and could share its mistakes about what is promised.
So `./leasehold audit` was written from the promises, the docs, the public API and `--help` alone. It has its own
processes, faults, record and checker.

## What is promised, and how the audit sees it

| Promise | Check |
|---|---|
| P1, durable writes | Every write must stay in its key's history, through disk faults and a last crash of everything |
| P2, linearizable keys; P7, strictly serializable transactions | An order must exist that agrees with every answer and with real time. Gold and 4,096 swords are conserved |
| P3, P5, fencing and no early takeover | Only by their effects: two writes over one value, or a stale read |
| P4, deadlines | No call takes over 3.5 s while its process runs. After the faults, every key and open request is answered within 90 s |
| P6, request ids | Retries go through other processes, before, during and after the first try. All get one answer, and one effect |
| Outcomes | Refused, failed and not-applied writes never show. A refusal was computed on a current value. No other exception appears |
| An id used with other arguments; one older than the retention | It fails; it never runs |
| Limits | Each is tried at its value and one past it, and a rejected call changes nothing |
| Restarts, `close()` | Every process becomes ready within 120 s, none ends by itself, and no future is left open |
| Availability figures (3 s, 100 ms, 600 ms, 10 s) | **Not checked.** The audit's faults overlap, on a full machine. The lab measures them |

Not covered either: power loss (`kill -9` leaves the page cache), wrong clocks, TLS, groups of five, `replace`, backups.

## The checker

A general search for an order is exponential in the calls that overlap, and a fault leaves hundreds open on one key. So
the values carry what a search would have to find, in two tables:

- **Purses** are only read and changed, and each value names its version, its writer and the writer before. That fixes
  each key's order, and one pass gives every call the earliest moment that this order allows.
- **Slots** take blind puts, deletes and conditional writes. Each value is unique, so its calls must fill one stretch of
  time. Absence is not unique, so there the check is only a necessary condition: a fitting delete must exist.

No call reaches out of one of 64 sets of keys, so they are checked apart: 26 million answers took 79 s on 8 cores.

Unit tests plant 26 violations, and 300 random correct histories pass. To see the whole audit fail, a scratch build
rolled all three disks of a shard back by a few seconds. In a 12 s run it reported 545 impossible orders, 366 forks, 42
torn transactions, 9 requests applied twice, and swords both doubled and lost.

## Runs

The last two ran on 16 and 6 cores of a larger machine, without partitions. Each of the others ran inside one 8-core virtual
machine, with `--partitions`. At 20,000 calls a second the machine is saturated.

| Commit | Store | Members | Seed | Seconds | Answered | Faults | Wrong answers | Other violations |
|---|---|---|---|---|---|---|---|---|
| 6307cc4 | 2 shards | 6 | 101 | 1,830 | 26,471,184 | 366 | 0 | 3 late calls |
| 6307cc4 | 2 shards | 5 | 103 | 200 | 3,160,116 | 42 | 0 | |
| 6307cc4 | 2 shards | 5 | 104 | 1,400 | 21,163,008 | 272 | 0 | |
| 6307cc4 | 2 shards | 40 | 105 | 300 | 740,621 | 49 | 0 | 2,154 late calls |
| 6307cc4 | PostgreSQL | 6 | 102 | 420 | 3,420,395 | 92 | 0 | 1 failed start |
| 219f803 | 2 shards | 24 | 106 | 240 | 821,204 | 46 | 0 | 42 late calls |
| afecaaf | PostgreSQL | 6 | 107 | 420 | 3,572,496 | 95 | 0 | |
| b172c0e | 2 shards | 6 | 101 | 180 | 1,914,184 | 36 | 0 | 3 late calls |
| 34e14c4 | 3 shards | 5 | 201 | 720 | 4,958,062 | 143 | 0 | 129 late calls |
| 34e14c4 | PostgreSQL | 6 | 202 | 720 | 6,183,157 | 162 | 0 | |
| 34e14c4 | 2 shards | 48 | 203 | 720 | 1,879,005 | 129 | 0 | 2,247 late calls; **one key stuck** |
| ac7e22a | 2 shards | 5 | 301 | 240 | 1,956,710 | 51 | 0 | |
| ac7e22a | PostgreSQL | 6 | 302 | 240 | 2,042,736 | 56 | 0 | |
| 6f9d82c | 2 shards | 48 | 9101 | 100 | 690,232 | 27 | 0 | |
| 6f9d82c | PostgreSQL | 6 | 9102 | 120 | 611,583 | 33 | 0 | |

## Found

1. **A member could not start during a PostgreSQL outage.** `start()` threw after 5 s, whatever `startTimeout` said.
   Fixed in fe187d4.
2. **Retries could wedge a key.** In the longest run the open requests grew to 46,000, and one was tried 79 times in
   nine minutes. On two such keys, 86% of fresh commands failed too. The first guess, that looking up old receipts was
   slow, was wrong: 1,000 calls with old ids on one key were answered in 56 ms. It took an owner that had not registered
   the procedures, transfers, and a store that answers in about 45 ms: then 146 to 314 of 400 writes succeeded, against
   all 400 with a registered owner. Since 62246f1 such an owner hands the key over.
3. **Deadlines slip on a starved machine.** Calls ended up to 4.8 s after they began, with 49 JVMs on 8 cores and a
   load average above 60. The tail is smooth from 3.0 s, and the three in the longest run were in processes that had just
   started, so this looks like scheduling. It was not fixed, and the check was not widened. With 5 or 6 members the latest
   call took 3.7 s.
4. **A hot key stayed overloaded by its own retries.** The fix for 2 removed one cause, not all. With 48 members
   on 34e14c4, 7,374 requests were still open 90 s after the faults and the load had stopped. In that time the hottest
   key answered 2,337 of about 115,000 tries: 1,656 transfers, 448 wider transactions, and only 230 commands, although
   commands are the commonest write. So transactions seem to starve single-key writes. After a restart with three
   members all were answered within 18 s. With 5 members the same key had two thirds of all failed calls, but caught up
   in 8 s. The audit retries every 3.5 s with no back-off, and one member in six registers no procedures. The cause was a
   receipt look-up that each loan voided, [fixed in 6f9d82c](transactions.md#a-write-that-starved-behind-loans). The one
   48-member run since was clean, but it was shorter and had more cores.
