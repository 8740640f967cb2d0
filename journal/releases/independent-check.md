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
| P6 with rounded times | Half of the tries under a caller's id have its time cut or rounded to 10 ms, 100 ms or a second |
| P9, a thread's order | A request's number names its thread. On each purse, one thread's writes that were never retried must have rising numbers |
| Writes and reads of unowned keys | Eight sets of keys get only a crowd: every 30 ms all members turn to the same key, and they release it within 300 ms |
| Outcomes | Refused, failed and not-applied writes never show. A refusal was computed on a current value. No other exception appears |
| An id used with other arguments; one older than the retention | It fails; it never runs |
| Limits | Each is tried at its value and one past it, and a rejected call changes nothing |
| Restarts, `close()` | Every process becomes ready within 120 s, none ends by itself, and no future is left open |
| Functions on values of 128 KiB or more | In two of the 64 sets, the four busiest keys of each kind cross that size with most writes, and now and then reach 1 MiB. They take every kind of call, half the slots as JSON. Each value's padding is checked wherever it is read |
| A JSON field that the writer lacks survives | A second member with an older type puts, updates and compares-and-sets, at 1 B and 1 MiB |
| A shard that lost every disk does not serve | Its replicas run on empty folders for 10 s under calls, in every run at least once. None may become ready, and no key may read as absent |
| Hand-overs of leadership, calls held back under overload | Only by the rules above. Leaders make way by themselves between faults; a flood is 8,000 calls at once in one member |
| A patched value reads back whole | Each value has fixed text on both sides of its content, which grows, shrinks and is marked at varying places. All of it is compared wherever it is read |
| An earlier release's folders, servers and members work with this one's; backups | Not in the audit: see the upgrades [from 0.2.0](#the-upgrade-from-020) and [from 0.1.0](#the-upgrade-from-010) |
| Availability figures (3 s, 100 ms, 600 ms, 10 s) | **Not checked.** The audit's faults overlap, on a full machine. The lab measures them |

Not covered either: power loss (`kill -9` leaves the page cache), wrong clocks, groups of five, `replace`, a backup under load,
a directory partition that lost every disk, and which replica ends up leading. Some members get a small `maxMemoryBytes` or
`maxInFlight`, but nothing checks that memory stays near its cap, or that a call refused as overload had to be: see
[finding 8](#found). Nor does the audit call `owner`, or check where `prefer` leaves a key.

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
torn transactions, 9 requests applied twice, and swords both doubled and lost. The newer checks were made to fail too. A
build that let a key change while its function ran on the second thread, and kept the stale result, gave 52 forks and 9
torn transactions in 30 s. Servers of 0.1.0 on empty folders became ready, and gave 17,249 impossible orders.

## The check of 0.6.0, on ce20556

Another reader, who had written none of the product, read the changes since 3f84482, tried what no earlier check had, and repeated the runs with fresh seeds. **The reading found one wrong answer, which was mended before ce20556. The runs found no other.**
Two audits failed on late calls, two on a fault of the audit's own, and one run of the lab on the share of writes under a slow store.

### A restore let an old member misread a value

That a cluster uses expiry is known only to its lease group, and a restore makes a new one. So a member of 0.5.0 was admitted, and read 23 bytes where 3 had been put: the header and the value.
Since afd1db6 a restore tells the coordinator, and the same program finds that member refused. A rebuilt coordinator still forgets, which is now a known limit. The fault was never released.

The reading also found P10 too wide. A scan is not held back, so it can miss a key that an owner with a slower clock still shows. P10 now says so. No run met that case.

### Expiry, from outside

A scratch program had four member processes create and renew 320 keys in every way that the API has, with lives of 0.15 to 7 s. Nothing was deleted, so absent meant expired. Keys were also seen through refusals, failures, transactions, scans, watches and read copies.
One member had no procedures, one always moved keys, and libfaketime set two wall clocks off, one each way. Members and servers were killed and paused, members closed, keys moved, and a shard added.

It checked that no value came back, none was lost before its time or outlived it by more than the clocks' spread, and no read was stale. At the end only the sweep ran, and then all servers were killed. A member whose clock was an hour behind found no expired key, and all 300 that had an hour to live.

| Store, on ce20556 | Clocks' spread | Seed | Answers | Renewals | Violations |
|---|---|---|---|---|---|
| Bundled | 300 ms | 44200021 | 373,460 | 14,410 | |
| Gateways | 300 ms | 44200022 | 418,388 | 18,179 | |
| Gateways | 300 ms | 44200024 | 392,559 | 18,740 | |
| PostgreSQL without gateways | None | 44200023 | 234,379 | 11,990 | |

Five runs on drafts, with spreads of up to 2 s, were clean too. Told that the clocks of one had agreed, the checker reported 16,693 keys lost early and 7,847 kept late. Its rule that no value comes back was never made to fail.
In two runs through gateways, retries with no pause ended as unknown 22,000 and 65,000 times. Two more runs that logged the reason did not show it. A member that was closing would explain it, but that is a guess.

During a rolling upgrade, a write with a time to live was not applied until the last old coordinator and member had gone. It then worked on a shard of 0.5.0, and an old member stayed shut out after a crash of all servers.

### The runs on ce20556

Four jobs ran side by side, each on 3 to 5 cores, with load averages of 40 to 90. There were 4 members and 1,500 calls a second. A `p` marks `--partitions`, and an `r` a run that changed the cluster's shape. The lab's counts include errors.

| Run | Seed | Answers | Violations |
|---|---|---|---|
| Audit, 2 shards, TLS, p, r | 44200001 | 331,479 | **1 late call** |
| Audit, gateways, TLS, p, r | 44200002 | 242,805 | |
| Audit, from 10fa530, 2 shards | 44200003 | 318,794 | **A member crashed** |
| Audit, from 10fa530, gateways, r | 44200004 | 264,494 | **A member crashed** |
| Those two on c0efa0f, whose product is the same | The same | 345,871 and 262,930 | |
| Audit, 3 shards, r | 44200005 | 300,452 | |
| `trades`, `mixed`, 2 shards, TLS, r; only three other faults | 44200011 | 790,095 | |
| `trades`, `mixed`, 2 shards, r | 44200015 | 3,922,543 | |
| `trades`, `mixed`, gateways, TLS, r | 44200013 | 2,325,230 | |
| `trades`, `mixed`, from 10fa530, 2 shards | 44200012 | 4,915,876 | |
| `trades`, `mixed`, from 10fa530, gateways | 44200014 | 296,498 | |
| `trades`, `mixed`, from 0.4.0, 2 shards | 44200016 | 2,465,580 | |
| Simulation | 1,000 from 44400000 | | |
| Simulation with `--expiry` | 1,000 from 44300000 | | None. 13 searches for an order were given up |

All 54 programs that once showed a fault passed. The one that needs 0.3.0 was not run.

**The crashes** were the audit's own. Its first member called `expiringAfter` on the old jars, which cc87f98 mends.

**The late call** took 3.84 s. It was one of its JVM's first, while two other members were flooded. An earlier audit on 1f2258c (seed 44100053, TLS, 4 cores) had 57. The 37 that were traced were one member's reads, begun as a shard's servers restarted; the five that were printed took 3.50 to 3.51 s.
Both look like the known limit that a deadline needs a thread. Neither was run again.

**`twobanks` under a slow store** failed on 942f0f9, with two shards on 4 cores (seed 44100042). Of its writes 99.8% succeeded at 100 ms and all at 600 ms, but 2% at 1,200 ms, where the lab asks for 10%. That ends a run before its check.
Six other faults on that workload gave no wrong answer. After a shard's outage it went on failing calls for 2 to 7 s, against 4 to 9 s on 10fa530, and for about 17 s in the run where six more servers were starting.

### What had not been tried before

| Trial | Result |
|---|---|
| Folders, a backup and a PostgreSQL database that 9ee0334 (0.3.0) wrote before it was killed | Each opened with all 4,000 keys right, and 1,200 retried transfers got their first results |
| `--accept-loss` on one of three shards that died under transfers. Two of its disks were empty, or all were old, or all empty; half of the time the other shards crashed too | In 14 rounds on three builds, nothing among the other two shards was lost or torn, nothing ran twice, and every key took a transfer afterwards. With one good disk, no answered transfer lost a part on those shards |
| The same, with no good disk | Up to 5 answered transfers a round lost their part on a healthy shard too, as [the manual](../../docs/recovery.md#when-a-group-has-lost-most-of-its-disks) allows |
| Backups while shards were added and removed, under transfers | Of 28 on four builds, one failed, said why and left no file. Each of the others was restored whole, with its 60,000 other keys, and 200 or more retries changed nothing |

### Availability on ce20556

The lab's figures mix in the calls of the member that is harmed. So a scratch program called from a healthy one alone, about 190 times a second for each kind of call, on another's 200 keys. Its writes to a harmed owner had a timeout of 30 s. One run; an earlier one agreed.

| Fault | Longest read | Longest write | A watch saw the next write after |
|---|---|---|---|
| A member closes | 17 ms | 27 ms | 47 ms |
| An owner is killed | 15 ms | 2.8 s | 3.1 s |
| An owner is frozen | 103 ms | 2.9 s | 3.0 s |
| All that an owner sends is lost | 104 ms | 2.5 s | 3.0 s |
| Only what it sends the coordinator is | 3 ms | 102 ms | 36 ms |
| An owner renews, but answers no member | 134 ms | 2.3 s | 3.0 s |
| A function never returns; that request ended as unknown | 103 ms | 6.8 s | 7.1 s |
| The holder of a read copy is killed | | 178 ms, once | |
| The shard's leader is killed; no lease ended | 4 ms | 624 ms | |
| The coordinator is down | 14 ms | 16 ms; none to a new key succeeded | |
| The shard is down | 35 ms, of owned keys | None succeeded | |

The lab measured two more rows on 3f84482, on 8 cores. With each gateway killed, paused and cut off under 4,000 calls a second, the longest call took 297 ms. With a shard and a partition added and removed under 6,000, it took 136 ms. None failed. So each of these rows holds.

### What was read for 0.6.0

| Change | What could go wrong | Why it does not |
|---|---|---|
| Expiry | A refusal or a failed lambda says "absent", and the value stays | Each commits the removal with its outcome |
| | A lambda's result passes a removal | A removal gives the state a new name, like any write |
| Shared loans of a lead | A batch commits on top of one that failed, or a retry is answered from one | One is out at a time, the next is dropped with it, and a retry waits for the newest |
| The index of names is asked first (f4875b7) | A receipt has no entry there, so its request runs again | Commits, moves and restores all add one, and the short cut waits until an old snapshot is indexed |
| The worker keeps the rows in memory (15befad) | A read finds an older row there | The buffers are searched first, and one is dropped only after its rows are kept |
| A move reads ahead | A change passes its page, or the seal passes both | They wait in one list, which is empty before the seal |
| Two clocks; polling; TLS; the gateways' gaps | | They only end a lease sooner, or decide when something is sent |

| Test | Verdict |
|---|---|
| `Serializer` (6d4022b) | As strict. It tries more orders under the same rules, so it may give up a little more often |
| `Leaks` | The same without `--expiry`. With it, it allows a sweep's messages and 40 turns |
| The simulation's faults | Stricter: backups, and suspensions together with steps of the wall clock. With `--expiry` it has no old members |
| `TwoBanksTest`, `FaultScenarioTest`, `BackupTest` | Stricter: more cases, and 900 calls for 200 |
| `BackupCommandTest` | As strict. Its rows now expire, and `BackupTest` restores both kinds |
| All others | Only additions, a shared fake, changed signatures and the procedures' revision |

### Not run on ce20556

Power loss, several machines, more than 6 members, groups of five, `replace`, `rebuild-coordinator`, a wall clock that steps in a real process, a change of shape on the bundled store during an upgrade, and the row for overload. The audit ran without gateways only on 942f0f9, where it was clean.

## The check of the one-round commit, on 6fc9cb0

Another reader, who had written none of the product, read the changes since afb8584 and made new runs with fresh seeds. **The reading found one wrong answer, which was mended before 6fc9cb0. The runs found none.**
Two audits failed on late calls, and one run of the lab on the share of writes under a slow store. This section's figures for overload take the place of [those on cbcf3ec](#overload-still-misses-its-target).

### A backup could hold half a transfer

A shard holds still for a backup once it has no open attempt. A new leader opens the staged attempts of earlier ones only a round after it starts to lead. In that round it agreed to hold still, and then committed the attempt's own part, while another shard had only prepared its part.
A scripted scene showed both shards held in that state. Since d733acc a staged attempt counts too, and the scene is in `StagedCommitTest`. The fault came with 31a4117 and was never released.

No run was likely to find it. The simulation, the audit and the lab take no backups, and six backups of real processes under faults were whole on the faulty build.

### What else was read

| Change | What could go wrong | Why it does not |
|---|---|---|
| The commit in one round | A new leader aborts what the old one acknowledged | It aborts only if a poll finds a part missing. A poll is logged, and that shard then gives no firm vote |
| | A shard finishes its part before the home has logged the outcome, and a poll then misses it | A shard that asks is answered only after the outcome is applied |
| | A read or a scan passes an acknowledged commit | Every part, the home's too, is locked before the answer |
| | Keys move, or a shard is removed | A lock holds up the move, and a removed shard can have prepared nothing |
| | A replica or a home of 0.4 | A stage and a poll need the group's level, and an old home is sent a plain vote |
| The store's backlog | A snapshot or a view holds later writes, or a read misses a buffer | One worker still takes them in order, and a buffer is dropped only after it is written |
| A write behind a repeat (f4163ad) | A write passes one whose commit may yet fail | A write counts as ended only if the one before it has |
| The leader's lease (6fc9cb0) | | It only ends sooner |

The changes to PostgreSQL's procedures, to `Rpc` and to the replacing of a failed engine were read in part. Those to the JSON codec, the metrics and the example were not.

| Test | Verdict |
|---|---|
| `Serializer` | As strict. Only a whole order withdraws an objection, and the rules for a step are the same |
| `Durable` | As strict. It takes a commit as decided when it is acknowledged, so a later claim or write that passes it fails |
| `Leaks` | As strict. It excuses the same messages, which are now in two classes |
| `CrossShardTest` | Stricter. It checks that nothing stays staged, and `StagedCommitTest` runs its cases again in one round, with one of them replaced |
| `LeaderLeaseTest` | One case more. Its wall clock now runs with the monotonic one, so no case moves the monotonic one alone |
| The simulation, `OpeningTest` | Stricter. Some shards start on 0.4.1, and a database of 0.4.1 is opened |
| All others | Only additions, renames and changed signatures |

### The runs

Up to four jobs ran side by side, each on 4 to 12 cores of its own, on a machine with other work and load averages of up to 75. A `p` marks `--partitions`. An `r` marks a run that changed the cluster's shape.
The lab had 4 members and servers with heaps of 768 MiB. Its counts include errors.

| Run | Seed | Answers | Violations |
|---|---|---|---|
| Audit, 3 shards, TLS, p, r | 33200001 | 687,567 | |
| Audit, 0.4.1 to 6fc9cb0, 3 shards, TLS | 33200002 | 614,880 | **4 late calls** |
| Audit, gateways, TLS, p, r | 33200003 | 385,255 | **3 late calls** |
| Audit, 0.4.1 to 6fc9cb0, gateways, r | 33200004 | 398,118 | |
| Audit, 2 shards, r | 33200005 | 1,049,421 | |
| As 33200002, on 12 cores in place of 6, r | 33200006 | 889,203 | |
| `trades`, `mixed`, 3 shards, r | 33200011 | 1,036,339 | |
| `trades`, `mixed`, 0.4.1 to 6fc9cb0, 2 shards, TLS | 33200012 | 5,214,995 | |
| `trades`, `mixed`, gateways, TLS, r | 33200013 | 2,535,585 | |
| `trades`, 3 shards, ten faults of servers in turn, r | 33200015 | 954,103 | |
| `twobanks`, `mixed`, 3 shards, r | 33200016 | Not checked | **Too few writes under `slow-store`,** which ends a run before its check |
| `twobanks`, 3 shards, seven other faults in turn, r | 33200017 | 180,208 | |
| Simulation | 12,000 from 33400000 | | None. Ten searches for an order were given up |

One line of the product changed afterwards, in d569182. With it, only two runs were made: an audit on 3 shards with changes of shape (seed 33200007, 484,462 answers), and 6,000 seeds of the simulation from 33500000, with four searches given up. Both were clean.

On 6fc9cb0, all 54 programs that once showed a fault passed, up to two at a time. The one that needs 0.3.0 was not run.

**Backups.** Two members made 68,770 transfers among 600 keys on three shards, while 18 replicas were stopped or killed. One backup failed, as it should when a leader changes, and left no file. Each of the other 11 was restored into two shards.
In each the gold added up, and every key had all the transfers that were answered before the backup began, and no more than had begun when it ended.

**The late calls** took 3.51 to 4.01 s. Six began in the first 0.3 s of their member's calls, in a new JVM on six busy cores. The seventh was ended from outside, because its engine had not answered in time.
While each was overdue, its member answered at most 6 new writes, of 185 to 667 new calls. So this looks like the known limit that a deadline needs a thread. The run with twice the cores had none, which fits that but does not clear the two.

**`twobanks` under a slow store.** At 2,000 transfers a second and 100 ms of delay, 91% succeeded, where the lab asks for 95%. The failures that were logged were refusals for overload. The same fault alone, on 4 cores:

| Build | Writes that succeeded, in each run |
|---|---|
| 0.4.1 | 100%, with waits of 2.5 s; 88%; 75% |
| 6fc9cb0 | 83%; 80% |
| 6fc9cb0 with 1,024 transactions out on a key, as before 4551071 | 94%; 87% |

So that rate is about all that two keys can take with such a store, in 0.4.1 too. The limit of 256 may cost a tenth here. Two runs of each do not settle that. Three later pairs, side by side, showed no difference: 90, 80 and 95% with 256, and 84, 93 and 87% with 1,024. The cause was [found later](../overload/overload.md#two-banks-and-a-slow-store), in admission.

### Ten times capacity

The set-up is [the earlier one](../overload/overload.md#on-real-processes), on 8 cores of its own, and so is the load's program. The first 5 s are left out, and 20 s are measured. All four runs met the target.

| Values | Peak | Calls a second | Goodput | Answered, p50 / p99 | Over 250 ms |
|---|---|---|---|---|---|
| 200 B | 101,000 | 902,000 | 102% | 88 / 153 ms | Under 0.01% |
| 200 B | 123,000 | 865,000 | 87% | 88 / 142 ms | Under 0.01% |
| 8,000 B | 34,100 | 436,000 | 95% | 75 / 129 ms | None |
| 8,000 B | 31,000 | 412,000 | 95% | 83 / 145 ms | 0.01% |

With small values the callers reached only 7 to 9 times the peak, and the median of the first two seconds was about 400 ms. With large ones no second had under 26,000 answers, so the stall is gone.
No write ended as unknown. Afterwards each of the 40,000 keys held a value that had been acknowledged for it.

### Not run

Power loss, wrong clocks on real processes, several machines, groups of five, `replace`, `trust-disk --accept-loss`, a backup during a change of shape, PostgreSQL without gateways, and an upgrade from 0.4.0.
The availability table was not measured again, since these cores were too busy. On them, a shard's killed leader held a read for 1.1 s and a write for 1.4 s, as the table says, but 22 calls failed during a change of shape, and one write took the whole timeout. Those were not traced.

## The check of cbcf3ec

A reader who had written none of the product read its changes since f9f6748, and then repeated the runs on cbcf3ec with fresh seeds. **No wrong answer was found, by either.** Of 71 jobs, 68 passed.
One failed on late calls, and two missed the target for waits under overload. None was run again to make it pass. [The earlier runs](#runs-for-050) follow this section.

### What was read

| Change | What could go wrong | Why it does not |
|---|---|---|
| [A lead is shown while its commit is out](../calls/loan-promises.md) | The lender crashes, hangs or loses its lease | It promises only what its lease covers, and the coordinator lets that run out. A close waits for the promise |
| | A recall, an eviction or a hand-over | The first two wait for the promise, and a hand-over waits for the loan. A borrower is quiet for 100 ms at the earliest after the loan was made |
| | Clocks drift, or a request is sent again | The borrower's count is 2% short and starts no later than the lender's. Only the answer to the newest request is taken |
| | A lender or a store of 0.4 | That lender promises nothing, so the lead is hidden. Both stores already kept the time to hold a read back with every key of a commit |
| A vacant key is lent (2bc7151) | A claim on a key other than the lead; a stale row; two loans of one key | 0.4.1's `Prepare` and `commit_2` take such claims. The version rejects a stale row, and a batch with two such loans is not sent |
| A transfer waits without its own key (588932c) | A cycle, or no progress | It gives the loan back if its key is in demand, and holds the key after three tries |
| A write runs as it arrives (29a1b9d) | It passes a waiting job, or never expires | It needs an empty queue, no hold and no heir. One that still waits gets its timer |
| A mutable value is checked once (5771358) | Readers share an object, or get an older value | Each decodes its own copy, and the check is kept only beside the same bytes |
| `ResidentRows` | A stale row after a restore, a move, an erase or a backup's load | Every write passes through `put`, and a restore clears it. The warming scan skips each key that has changed, and a load stops the scan |
| Deploys, the gate, connections, the lanes to PostgreSQL | | Nothing was found. They decide where and when a call runs |

Only part of the JSON codec's changes was read. The messages that are now declared were not compared with 0.4.1's by eye; the two upgrades below exercise them.

Two scratch programs went after what the audit is too slow or too small to meet. Each ran once, on the same product code as cbcf3ec.

- **Transfers at full speed.** Three members raised both keys of a pair together, on two hot pairs and on 10,013 that all met while they were vacant. Of 227 million reads and 64,661 transfers, none was stale or torn.
  With reads of the store not held back for a commit that has loans, it found 7 stale reads in 25 s.
- **More rows than fit.** A shard with heaps of 2 GiB had 100,000 keys of 8,000 B rewritten, patched and deleted in four rounds, and all its replicas were killed in three of them. None of 500,000 reads was wrong, and at most 631 MiB was live after a round.

The review also found that the promises rest on six times, where their page said five. That is mended.

### The tests that changed since f9f6748

| Test | Verdict |
|---|---|
| `ReproductionTest` | **Was weaker:** nothing checked a computed getter with the application's own mapper. That is back (26ca00f). A getter's stored result is now kept on purpose, and has wider tests |
| `AdmissionTest`, `UnknownFieldsTest`, `StoredJsonTest` | Stricter. Callers fill the gate before a turn and get their whole rate back; more puts must be in doubt; no field is left out of the comparison |
| `LevelsTest`, `GroupLevelTest` | As strict, one release later, and with new cases for refusing 0.3.0 |
| `RocksStorageTest` | Stricter: as many keys, now shaped so that half of them pass through the rows in memory, and a restore |
| `ShardTest`, `ShapeTest`, `ErasureTest`, `FingerprintsTest`, `LedgerTest`, `GameScenarioTest` | Only what served 0.3.0 went, with its code. The other assertions are the same |
| `PollBatchingTest` | One case went with `hurry`, since members no longer rest between turns |
| `EntriesTest` | As strict. Its cap is smaller so that keys are still stowed |
| `MessageFuzzTest`, `LoanPromiseTest`, `KeyStateTest`, `TestEnv` | Helpers moved or signatures changed |
| `ReadsBackTest`, `ProtobufCodecTest`, `GeneratedShapesTest`, `PurseCheckTest`, `SharedLoansTest` | Only additions |
| The simulation | Stricter: its excuses for old members are gone, and they now meet erases, P9 and changes of shape. Two things are kinder: peers that can be reached always notice a clean close, and a gateway's announcements are no leak |

One gap remains. The test that a warming scan overwrites nothing newer runs on `MemoryStorage`, as the simulation does, and so never reaches `ResidentRows`.

### The runs on cbcf3ec

The untimed jobs ran side by side on 32 cores, beside a whole build, at load averages of up to 70 when looked at. A `p` marks `--partitions`. Each audit changed the cluster's shape, 2 to 18 times.

| Run | Seed | Answers | Violations |
|---|---|---|---|
| Audit, 3 shards, TLS, p | 29512001 | 1,217,759 | |
| Audit, 0.4.1 to cbcf3ec, shards, TLS | 29512002 | 472,408 | |
| Audit, gateways, TLS, p | 29512003 | 768,123 | **4 late calls** |
| Audit, 0.4.1 to cbcf3ec, gateways | 29512004 | 397,200 | |
| `logins`, TLS, `slow-store` | 29512005 | 407,864, errors included | |
| Audit, PostgreSQL without gateways | 29512006 | 262,832 | |
| `tidewater`, TLS, eight faults in turn | 29512007 | 1,206,072, errors included | |
| Simulation | 3,000 from 29512000000 | | None. Two searches for an order were given up |
| [The hammer](#does-the-traffic-reach-the-new-code) | | 78.7 million reads, 513,196 writes | |

Every program that once showed a fault passed, but for the one that needs 0.3.0 and was not run. `BigTxns` passed four times, three of them with a quick store.

The late calls took 3.50 to 3.54 s of running time. One was a new JVM's first call. Three were in a JVM that was 5 s old, whose engine fell half a second behind: every call that was due then ended late, and new writes took as long.
Of 310 calls that took over 3.2 s, none was overdue while its member answered new writes. So this looks like the known limit that a deadline needs a thread, and not like a lost timer.

### Overload still misses its target

The target is over 80% of the peak answered, and 99% of those within 250 ms. Each run had 8 cores for all its processes, while two other timed jobs used 16 more.

| Values | Peak | Goodput | Answered, p50 / p99 | Over 250 ms | |
|---|---|---|---|---|---|
| 200 B | 101,000 | 91% | 116 / 241 ms | 0.7% | Passed |
| 200 B | 100,000 | 97% | 127 / 245 ms | 0.7% | Passed |
| 200 B | 109,000 | 100% | 124 / 310 ms | 3.1% | **Failed** |
| 8,000 B | 25,000 | 70% | 128 / 1,132 ms | 3.8% | **Failed.** Nothing was answered for 3 s, and 2,098 writes ended as unknown |

With small values the p99 lies so near the target that a run can fall on either side. That leaves out the first 5 s, in which 30 to 38% of the answers took longer.

**The stall with large values is the store's own.** [The disk had been the suspect](../overload/overload.md#on-real-processes). But three more runs, made to trace it, two at a time on an otherwise quiet machine, all had seconds with almost no answers, and two of them had their folders in memory.
Thread dumps of the last show why. At about 200 MB a second, RocksDB flushes more slowly than buffers fill. A replica's thread then waits in `RocksStorage.freeze`, from `put` or from `snapshot`, for up to 4.5 s, and when both followers or the leader wait, nothing commits.
Only the leader's own backlog makes it turn writes away. The same wait is in 0.4.1. It was not mended.

### Availability on cbcf3ec

One run, with the faults one after another: `tidewater` at 8,000 a second, 4 members, on 8 cores of their own. With no fault the longest call took 38 ms. No lease ended falsely.

| Fault | Longest read | Longest write | Errors |
|---|---|---|---|
| An owner is killed | 193 ms | All keys writable after 3.2 s | 11 |
| An owner is paused | 180 ms | After 3.0 s | 1 |
| An owner is cut off | The timeout | After 3.3 s | 414 |
| Each member closes in turn | 173 ms | 228 ms | 0 |
| A leader is killed | 1,178 ms | 1,429 ms | 0 |
| The coordinator is killed and restarted | 470 ms | The timeout | 1,985 |
| The only shard is killed and restarted | The timeout | The timeout | 44,374 |
| A shard and a partition are added and removed | 404 ms | 1,265 ms | 0 |

The rows of the promises' table hold in kind, with these reservations:

- A change of shape held one write for 1.3 s, against "some tens of milliseconds". The p99 of writes was 231 ms over those 32 s.
- A read timed out while an owner was cut off, where the earlier run's longest took 346 ms. It may have been that member's own; this was not traced.
- A fifth of the writes failed while the coordinator was down, and over half of the reads while the shard was. The table allows both on keys that have no owner, and every member had just been restarted. Which keys they fell on was not traced.
- Not measured in this run: a lost gateway, an owner that is cut off only from the coordinator or that renews but is silent, and a dead holder of a copy.

## Runs for 0.5.0

No run gave a wrong answer. Two things that were promised did not hold, and were mended: [short waits under overload](../overload/overload.md#on-real-processes), and a bounded heap under large transfers.

All ran on one 32-core virtual machine, on 12 or 24 cores that had 40 to 110 runnable threads. A `p` marks `--partitions`. Every run of the audit but one changed the cluster's shape, 2 to 16 times.

| Commit | Run | Seed | Answers | Violations |
|---|---|---|---|---|
| f9f6748 | Audit, 2 shards, TLS, p | 510701 | 368,369 | |
| 1f248a4 | Audit, gateways, TLS, p | 510702 | 188,359 | 66 late calls |
| 0.4.1 to 1f248a4 | Audit, 2 shards, TLS | 510703 | 344,404 | |
| 0.4.1 to 1f248a4 | Audit, gateways | 510704 | 268,110 | 8 late calls |
| 1f248a4 | `logins`, TLS, `slow-store` | 510705 | 318,755 | None. At 100, 600, 1,200 and 1,800 ms, 100%, 100%, 98% and 76% of the writes succeeded |
| 6fed79d | Audit, 3 shards, TLS, p | 510731 | 1,216,805 | |
| 0.4.1 to 6fed79d | Audit, gateways, TLS | 510732 | 282,056 | |
| 6fed79d | Audit, gateways, TLS, p | 510733 | 366,414 | |
| 6fed79d | `trades`, JSON, TLS, `mixed` | 510734 | 10,024,894, errors included | |
| 20059c6 | Audit, PostgreSQL without gateways | 5107406 | 231,894 | 2 late calls |
| 20059c6 | Simulation | 3,000 from 5107400000 | | |
| e60f725 | Audit, 3 shards, TLS, p | 5107501 | 1,467,155 | |
| 0.4.1 to e60f725 | Audit, 2 shards, TLS | 5107502 | 479,418 | |
| 056a244 | Audit, 3 shards, TLS, p | 5107601 | 840,499 | 104 late calls |
| 056a244 | Audit, gateways, TLS, p | 5107603 | 520,354 | 210 late calls |
| 056a244 | `logins`, TLS, `slow-store` | 5107605 | 411,808 | None, and nearly the same shares |

The late calls took 3.5 to 4.5 s, with three to seven runnable threads for each core. A lost timer would look the same, so the last two records were searched for calls that were overdue while their own member
answered new writes. Of 6,334 calls that took over 3.2 s, three were: two ended within 3.3 s of running time, and one was a `getAll`, whose rounds each have a timeout. So this looks like the known limit that a deadline needs a thread.
No run was repeated on a quiet machine.

### Does the traffic reach the new code?

The audit's keys were all owned after a few seconds, its ids came back exact, and it had no TLS and no check of P9. It has those now. A scratch build counted, in one run of 35 s with 217,000 answers:

| Event | Count |
|---|---|
| Writes to a vacant key; those that lost a race at the store; those that had to take the key after all | 14,658; 442; 54 |
| Reads of the store; those held back for an owner | 64,705; 284 |
| Reads of a stowed key; keys woken; records moved | 26,467; 85,364; 12,601 |
| Reads of a stowed key that raced the engine | **1** |
| Retries with a rounded time that met their receipt | 277 |
| Calls held in line; calls refused for it | 27,234; 896 |

Since b0847a4 a roomy member stows nothing until its keys take 8 MB, so most of the audit's members now get a cap of 48 MiB. The counts were not taken again.

Then one rule at a time was taken out of that build, for one such run each.

| Taken out | The audit | The hammer |
|---|---|---|
| Only a key with no owner is vacant | 719 impossible orders, 19 forks | |
| A stowed key is shown only under the lease | 5 impossible orders | |
| A rounded time is the same request | 273 wrong outcomes | |
| A write waits for its thread's earlier one | 624 overtaken writes | |
| A read of the store is held back for the owner | **Nothing** | 45,882 stale reads in 25 s |
| A reader of a stowed key looks at the count of changes again | Not run: it meets the race once | 5 torn or foreign values in 60 s |

The last two races last microseconds, and a few thousand recorded calls a second do not meet them. So a scratch program, the *hammer*, runs three members in one JVM on real servers, with no faults. Its threads read without pause
while others write, release and move the same keys, and each answer is compared with the highest count that anyone has seen. On 1f248a4 it made 76.6 million reads and 366,000 writes, and none was wrong.

Reading `UnownedWrites`, the directory's `look`, `Stower`, `Entries`, `IdleKeys`, `Cells` and `IssueTimes` found no race. The hand-over of a range between partitions, on which "vacant" also rests, was only run and not read.

### Availability

One run of each fault on 6fed79d: `tidewater` at 8,000 a second, 4 members, on 8 cores of their own while the other 24 and the disk were busy. The longest calls with no fault took 24 to 109 ms. No lease ended falsely.

| Fault | Longest read | Longest write | Errors |
|---|---|---|---|
| A member closes | 170 ms | 271 ms | 0 |
| An owner is killed | 591 ms | All keys writable after 3.0 s | 0 |
| An owner is paused, or cut off | 298, 346 ms | 3.4 s | 2,956 and 2,362 |
| A member is cut off only from the coordinator | 85 ms | The timeout | 174 |
| A leader is killed | 1,330 ms | 1,422 ms | 0 |
| A gateway is killed, paused or cut off | 165 ms | 186 ms | 0 |
| Shards and partitions are doubled and halved | 448 ms | 535 ms | 0 |
| The coordinator is down for 5 s | 356 ms | The timeout | 437 |
| A shard is down for 5 s | The timeout | The timeout | 9,248 |

Each row of the table in the promises holds in kind. Its times are a quiet machine's: a lost leader cost twice the 600 ms, and a change of shape ten times the "tens of milliseconds". The 3.3 s for a paused or cut-off owner was missed again.
Which keys the 174 and the 437 errors fell on was not traced. The table allows them on keys that have no owner, and a write no longer gives a key one.

### The programs that showed the faults

Each ran once: the 26 that show outages on f9f6748 (one on 6fed79d), and 28 that show wrong answers on 6fed79d. The 29th needs 0.3.0. All passed but one.

- **`BigTxns` filled the heap**, in one of 17 runs, the quickest: 248 transfers a second before the burst, against 35 to 172. A waiting transfer kept its predecessor's values alive; e60f725 mends that.
- **That member never recovered.** The supervisor builds the next engine while the failed one still holds the heap, so it failed again in every turn until the program ended.
- `TwoHot` made 31,000 transfers a second with 200 callers, and 47,000 with 4,000.

Also untrue when checked: the guide's "a write always gives its key an owner", and that the engine has one set of times. The core has 115 constants of time in 33 files. No run of 100,000 fresh seeds is recorded for this code.
For the other lines about outages that have no program, a test or a manifest was found and not run: a clock that was ahead, names with several addresses, renewed certificates, PgBouncer, the read-only cluster file, and `failFast`.

### The tests that changed

| Test | Against 1a0f6eb |
|---|---|
| `AdmissionTest` | **Was weaker.** Its model now drops refused calls, so "no call is held after an overload" passed if all were refused for good. It asks for the whole rate again (7d586cf) |
| `UnknownFieldsTest` | **Was weaker** by two puts that must be in doubt, which are back (7d586cf). The cases that turned from "kept" to "in doubt" follow the rule against guessing |
| The simulation's `History`, `KeyStateTest`, `TwoBuildsTest` | Stricter: an excuse is gone, every transition is made, and a rebuilt object must fail |
| `StoreContract`, `LedgerTest` | One assertion each is reversed, since a name is now found whatever its time, and each has a wider test of that. A new name may now cost a look-up |
| `OutageScenarioTest` | It gives a writer 100 ms to own the key, since the write no longer takes it. It still demands the owner |
| `OutcomesTest`, `InspectCommandsTest` | They call `prefer` for the same reason. `request` must now say "applied" where "unknown" did |
| `DataCommandsTest`, `ImportOnceTest` | The two tests of progress files went with the files. Those that replace them interrupt a real import, and ask for more |
| `HostNamesTest` | Its callers declare the name an alias, as a member does for its coordinators. The assertions are the same |
| `TestServer` | It repeats only its own set-up, and only after a deadlock |

## Runs for 0.4.0

All on one 32-core virtual machine with other work beside them, at 2,000 calls a second from four or five members. No run gave a
wrong answer. The audit now runs on the lab's servers and faults, and changes the cluster's shape meanwhile. Its members and its
checker are still its own.

| Commit | Run | Seed | Size |
|---|---|---|---|
| 090f769 | Audit, 2 shards, 80 s | 771301 | 254,630 answers |
| be6fa0f | Audit, gateways, 80 s | 771302 | 187,028 answers |
| 0e53998 | `trades`, JSON, `mixed`, upgraded from 0.3.0 | 771303 | 290,492 operations |
| 0e53998 | `tidewater`, gateways, one fault at a time | 771304 | 255,974 operations |
| 4e0a648 | Audit, 2 shards, 90 s | 880411 | 249,778 answers, 12 changes of shape |
| 4e0a648 | Audit, gateways, 90 s | 880412 | 275,200 answers, 12 changes of shape |
| 4e0a648 | The upgrade again; it drew `overload` | 880413 | 15,661,212 operations, 10.7 million of them errors |
| 4e0a648 | `catalogue`, 1 shard, one fault at a time | 880414 | 282,502 operations |
| 4e0a648 | Simulation | 8,000 from 88041000 | 0 failed, 2 searches given up |
| c2faf1c | Audit, 2 shards, 80 s | 990511 | 203,155 answers |
| c2faf1c | Audit, gateways, 80 s | 990512 | 199,052 answers |
| c2faf1c | The upgrade again | 990513 | 7,571,639 operations |
| c2faf1c | Simulation, `--fault THROW` | 4,000 from 99051000 | 0 failed |

The 24 programs that showed the faults of 0.3.0 each ran once on 4e0a648 and once on c2faf1c, and all passed.

### What the audit does not call

A scratch program checked the new promises on the bundled store, with four member processes. They share a mapped page that holds, for
each counter, the highest value that anyone has seen and the number of tries. Every answer must lie between the two, so no
record or search is needed. Members, leaders and whole groups were paused, members and leaders were killed, and shards and partitions
came and went.

| Promise | Check | 090f769, no shard added | 4e0a648 |
|---|---|---|---|
| P9, P8 | A thread starts up to 14 writes of all kinds to its JSON key, a third of them with 100 ms to run, while others move the key. Each must replace what the last left, or what an unknown one since may have | 99,841 applied, 91 unknown | 77,513 applied, 112 unknown |
| Copies | Three counters that every member reads about 400 times a second | 480,992 reads, 94% local | 532,019 reads, 89% local |
| Cold reads, first writes, leader leases | 3,000 counters that are released all the time | 72,260 reads, 17,029 writes | 67,995 reads, 17,438 writes |
| Watches | Never go back, and end at the newest | 5,837 states | 6,189 states |
| Scans | Each key once, and no older than the scan | 306 | 343 |
| `erase` | A retry is told "applied", and does not run | 1,203 | 1,364 |
| `outcomeOf` | Agrees with what the caller heard | 4,087 | 4,194 |

Two more runs, on 0e53998, ended in timeouts because the program killed the servers of a shard that it had not removed. They showed
no wrong answer until then. The program was never shown a broken build, so nothing proves that its checks can fail.

### Availability

The longest waits, from the single faults above and the scratch program.

| Fault | Read | Write |
|---|---|---|
| A member closes | 165 ms | 218 ms |
| An owner is killed | 158 ms | All keys writable after 2.7 to 3.2 s |
| An owner is cut off | 331 ms | 3.2 to 3.3 s |
| An owner is paused | 205 and 629 ms | 3.3 and 3.5 s |
| A leader is killed or paused | 801 ms | 840 ms |
| A gateway is killed, paused or cut off | 121 ms | 121 ms |
| Shards and partitions are doubled and halved | 159 ms | 210 ms |
| The coordinator is paused for 5 s | 208 ms | An unowned key waits it out |

So the table in the promises holds, but the goals of 250 ms and 3.3 s were missed for a paused or cut-off owner on this busy machine.
In the upgrade that drew `overload`, the longest read took 4.2 s and the longest write 6.0 s from when they fell due.

While the coordinator was paused, a write to a copied key that had been moving waited 2.5 and 3.0 s, in two outages of two. With those keys
left in place it took 140 ms at most, in two. The likely cause is that a reader of a copy has an old hint, and after two redirects
believes only the directory. That was not confirmed.

### What the review found

- **P8 had three holes**, found by writing about 70 odd values. The fields of a subclass of `ArrayList` or `HashMap`, a sorted
  collection's comparator, and the state of a `Random`, a `Pattern`'s flags or a summary of statistics were acknowledged and lost.
  They are refused since 0e53998. Still lost: such a subclass or comparator in a field declared as a plain `List`, `Set` or `Map`; that two
  fields hold one object; the defaults of a `Properties`; and the state of other JDK classes that have no `equals`, such as a future.
- **`AdmissionTest` had dropped cases of `PacerTest`, and two failed when they were put back.** At 100 calls a second, a dead shard held new
  calls for 1.1 s, and a store 400 ms away held them for 270 ms. Fixed in 0c98ab2. That fix knew a timeout by its deadline, but the
  router ends a call just before it, so it worked only in the test; f7b5ccd mends that. The old bound of 250 ms on an answered call
  under overload is given up on purpose: such a call now waits up to 2.5 s in line. The cases of a starved process went with that mechanism.
- **The other changed tests are as strict as before.** `MovesTest` has a tighter bound, though its reads are no longer recorded.
  `HotKeyTest` and `CrowdTest` name threads because P9 orders one thread's writes. `InspectCommandsTest` waits for a key that is now taken
  behind the read. `UnknownFieldsTest`, `OutcomesTest` and Spring's test of a procedure bean ask for the same or more.
- **The simulation's three mended false alarms are sound.** The wider search drops an objection only when it finds an order. Rounds stall
  as before once members have joined. A leader that urges a successor gives up its lease, as `RaftCalls` does, and no earlier.
- Reading found no wrong answer in the key states, stand-ins, shared loans, write order, copies, leader leases, moves of ranges, gateways
  or PostgreSQL's batches. It also missed a real one: the simulation then showed that a replaced engine forgot the order of writes.

Not checked: the scratch program on PostgreSQL; dropped packets; TLS; wrong clocks; groups of five; large fleets; recalls; the 250 ms that a
dead reader may cost, apart from its death as an owner; the 3.3 s for an owner cut off only from the coordinator, whose program first
looks after 5 s; export and import; Protocol Buffers; and `Pipeline` against JRaft's source.

## Runs for 0.3.0

Until 777f097 every write of the audit changed nearly all of its value's bytes, so it would have passed almost without a
patch. With the new padding, 9,262 of 16,384 purses had a patch with content as their last write when one run was backed up.

All on one 32-core virtual machine. The first two ran on six shared cores at the lowest priority. The upgrades had their
folders in memory, and the others a real disk. A `p` marks `--partitions`.

| Commit | Store | Members | `--rate` | Seed | Seconds | Answered | Faults | Wrong answers | Other violations |
|---|---|---|---|---|---|---|---|---|---|
| 0.2.0 to e8b2ab1 | 2 shards | 6 | 1,500 | 8001 | 60 | 516,177 | 21 | 0 | 5 reads took 3.51 s, with a compiler on the same cores |
| The same, members first | 2 shards | 6 | 1,200 | 8002 | | 188,519 | 2 | 0 | The last old replica stopped, as documented |
| f6b77a6 | 3 shards | 400 | 4,000 | 7003 | 150 | 1,032,162 | 36 | 0 | |
| f6b77a6 | 3 shards | 400 | 4,000 | 9303 | 150 | 1,285,247 | 31 | 0 | None by the rules, but [two keys starved](#found) (5) |
| f6b77a6 | 3 shards, p | 8 | 8,000 | 9301 | 330 | 2,344,640 | 76 | 0 | |
| f6b77a6 | PostgreSQL, p | 6 | 4,000 | 9302 | 330 | 1,297,662 | 86 | 0 | |
| 0.2.0 to f6b77a6 | 2 shards | 6 | 4,000 | 9304 | 45 | 700,804 | 12 | 0 | **The last probe failed**: [finding 7](#found) |

The simulation ran 100,015 fresh seeds on f6b77a6, from 7300001. Two failed, 7316012 and 7342050, both before their first
call. Its set-up gives members 5 s to join, and a new coordinator admits nobody for the first 3. A join then waited 1.5 s and
1.7 s, as one in a hundred of the model's quorum rounds may. In a scratch copy that waits longer, both seeds pass, and 0.2.0
fails the first one too. The limit was left as it is. Ten searches for an order were given up, and so prove nothing.

### After the fixes for findings 7 to 10

Each ran once, inside an 8-core virtual machine of its own; that of 400 members had 32 cores.

| Commit | Store | Members | `--rate` | Seed | Seconds | Answered | Faults | Wrong answers | Other violations |
|---|---|---|---|---|---|---|---|---|---|
| 44ac334 | 3 shards, p | 8 | 8,000 | 11001 | 600 | 4,592,196 | 129 | 0 | |
| 44ac334 | 3 shards, p | 8 | 8,000 | 11002 | 600 | 4,395,917 | 123 | 0 | |
| 44ac334 | PostgreSQL, p | 6 | 4,000 | 11003 | 600 | 2,509,280 | 158 | 0 | |
| 44ac334 | 2 shards | 48 | 1,000 | 11004 | 600 | 955,493 | 149 | 0 | |
| 7a97d07 | 3 shards, p | 8 | 8,000 | 12001 | 420 | 3,154,064 | 93 | 0 | |
| 7a97d07 | PostgreSQL, p | 6 | 4,000 | 12002 | 420 | 1,859,898 | 112 | 0 | |
| 478c25b | 3 shards, p | 8 | 8,000 | 13001 | 420 | 2,847,888 | 87 | 0 | None by the rules, but a lasting backlog: see below |
| 478c25b | PostgreSQL, p | 6 | 4,000 | 13002 | 420 | 1,690,477 | 108 | 0 | |
| a7910ed | 3 shards, p | 8 | 8,000 | 13001 | 70 | 584,764 | 17 | 0 | |
| a7910ed | 3 shards, p | 8 | 8,000 | 15001 | 420 | 2,980,913 | 85 | 0 | |
| a7910ed | PostgreSQL, p | 6 | 4,000 | 15002 | 420 | 1,781,188 | 103 | 0 | |
| a7910ed | 3 shards | 400 | 4,000 | 14001 | 150 | 1,181,194 | 37 | 0 | |

The rate of seed 11004 is lower than those of the 48-member runs for 0.1.0, so that run does not clear findings 3 and 5.

With seed 13001 at least 314 requests were open at every report, and at least 2,266 in the last three minutes; with 12001 they kept
falling to about 25. All were answered once the load stopped. It looks like finding 5 on a slower machine, which took 20 s to start
the cluster and not 13, but that was not traced. For comparison, two more machines each ran that seed for 70 s on 478c25b, and on a
scratch build without the wait for a lambda's result, which acts as cf26f42 does. The reports' medians were 121 and 244 open requests
with the wait, and 145 and 113 without; only the run with 244 lost a shard's disks under load. These four short runs had no wrong
answer, but **each failed its last probe**: [finding 10](#found).
With seed 15001 the open requests peaked at 10,254, and were 220 at the last report.

The simulation ran 100,000 fresh seeds on each build:

| Build | First seed | Failed | Searches given up |
|---|---|---|---|
| 44ac334 | 11000001 | None | 7 |
| The scratch build of [finding 8](#found) | 11100001 | 11120466, which fails on 44ac334 too | 10 |
| 7a97d07 | 12000001 | None | 10 |
| 478c25b | 13000001 | 13022052 | 11 |
| a7910ed | 15000001 | 15002508, **15084689** | 5 |

Seed 15084689 is [finding 12](#found). The other three failed in the set-up, like the two above: a join was still waiting at 5 s.

Reading the fixes showed no way to lose an update or to keep a key past a timeout. In 478c25b every load, write and committed loan
gives the key's state a new name, so a late result conflicts and its lambda runs again. On 44ac334, `cluster up` was stopped ten times,
by SIGTERM and by Ctrl-C's signal in turn. It left no process, and started again at once.

### The upgrade from 0.2.0

A scratch copy of the audit chose a build for each process. 0.2.0 loaded 50,000 random values of 16 KB beside the audit's
keys, into servers with small heaps, so that each replica had files in RocksDB's first and last levels. Under load the servers
were replaced one at a time, and then half of the members. New and old members then rewrote the large values in turn, each
comparing all that the other had left. During the faults each new member drew either build. Last came a backup, a restore
into a new cluster, more load, and the usual last crash and read.

In the wrong order, three new members ran against old servers, which were then replaced 5 to 10 s apart. Calls failed
meanwhile. Once one shard's last old replica was sent a patch it stopped. Within 10 s of its upgrade only 5 requests were open.

### What the review found besides

- **A full merge held up flushes.** Universal compaction now and then rewrites everything, and RocksDB had one thread for
  it. In a scale model, with 450 tables of 4 MB at 20 MB/s, the worst flush took 10.0 s and four took over 1 s. With a second
  thread it took 2.4 s, and one did; f84b99c adds it. 0.2.0 was no better: 9.8 s, and 26. Single runs, on busy cores.
- **A deleted value's last patch stayed** on disk and in new backups until the key was purged. Fixed in f84b99c. Bytes that a
  write merely replaced can still stay in the key's older record.
- **Tests.** `ThrottleTest`'s cases moved to `PacerTest` with their limits. One case there now starves for 6 s, not 5, and
  accepts 4 starts a second, not 8, after the pacer's own constants. The lab's check of epochs now skips the keys through
  which hosts meet. `MovesTest`, which is new, first held each member under 1.5 times a fair share of the calls, and since
  aa63a75 under twice. The hottest key alone is 1.26 shares, so that is reasonable, but it accepts 25% where the docs measured 18%.
  No other changed test is less strict.

## Runs for 0.2.0

All on one 32-core virtual machine. Members make 1.4 times `--rate`, since their blocking calls come on top. The first
six rows shook the audit out, on six shared cores at the lowest priority, with the folders in memory. So did the last.
The other four had a real disk, and 9, 7, 32 and 32 cores. A `p` marks `--partitions`.

| Commit | Store | Members | `--rate` | Seed | Seconds | Answered | Faults | Wrong answers | Other violations |
|---|---|---|---|---|---|---|---|---|---|
| 96b84e5 | 2 shards | 5 | 2,000 | 11 | 60 | 199,208 | 19 | 0 | |
| 0.1.0 to 96b84e5 | 1 shard | 6 | 5,000 | 12 | 120 | 1,656,587 | 31 | 0 | 1 crash, the audit's own: a probe opened a table with two codecs |
| 0.1.0 to 96b84e5 | PostgreSQL | 6 | 2,500 | 13 | 60 | 409,857 | 18 | 0 | |
| a8f88a4 | 2 shards | 75 | 750 | 14 | 120 | 174,101 | 23 | 0 | |
| 346d547 | 2 shards, p | 6 | 4,000 | 17 | 300 | 1,203,982 | 59 | 0 | |
| 346d547 | PostgreSQL, p | 6 | 2,500 | 18 | 150 | 507,543 | 46 | 0 | |
| 76c5ee8 | 3 shards, p | 8 | 8,000 | 7001 | 513 | 3,952,089 | 119 | 0 | |
| 76c5ee8 | PostgreSQL, p | 6 | 4,000 | 7002 | 513 | 2,122,406 | 128 | 0 | |
| 76c5ee8 | 3 shards | 400 | 4,000 | 7003 | 51 of 480 | 403,022 | 10 | 0 | 2 late calls; **two keys starved**; the audit hung |
| 76c5ee8 | 3 shards | 400 | 1,500 | 7003 | 300 | 608,288 | 72 | 0 | |
| 0.1.0 to 76c5ee8 | 1 shard | 6 | 5,000 | 7004 | 60 | 1,436,833 | 16 | 0 | |

Leaders began 36, 23 and 26 hand-overs in the three whole runs on 76c5ee8.

### 400 members

Members start 16 at a time, so this is not a test of a whole fleet that starts at once, and for most of a minute after
each kill of everything there are fewer than 400.

The first rate was a wrong guess, scaled up from 75 members. It kept 29 cores busy, at a load average of up to 390, and
showed [finding 5](#found). That run then hung in the audit itself: process ids had come round, and `Process.onExit()`
of a member that had ended long before waited for the new holder of its id. Its record thus had no last read, without
which the checker reports unanswered transfers as torn (69 of them). So the servers were started again on its folders,
and one member read every key. A first try at that, at idle priority on the full machine, timed out on half its reads and was
discarded. With the second the record had no wrong answer. Its 4,761 open writes were never retried.

The second run kept the seed and **lowered the rate**, so it does not clear the first. It used 24 cores on average, much
of that to start 1,470 JVMs, and at most 49 GB and 13,860 threads.

### The upgrade from 0.1.0

A scratch copy of the audit chose a build for each process that it started. The cluster was made and loaded by 0.1.0,
with the bundled store until every replica had a snapshot. Servers and members were then replaced a third at a time,
under load. For the faults, each start drew either build, so 0.1.0 also opened folders that the new build had written.
The last read was the new build's. Servers of 0.1.0 warn of a message with an unknown tag, as the docs lead one to expect.

## Runs for 0.1.0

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
   receipt look-up that each loan voided, [fixed in 6f9d82c](../calls/transactions.md#a-write-that-starved-behind-loans). The one
   48-member run since was clean, but it was shorter and had more cores.
5. **Overload can still starve a hot key.** [Traced and fixed](../overload/starved-keys.md) after 0.2.0. In the first 400-member run on 76c5ee8, before any fault, the
   hottest key answered 15 writes a second of 33 tries, and 30 s later 0.5 of 190. It then stayed near 6 of 400. The
   busiest large key fell from 8 a second to under 1. Most of the tries were retries, every 3.5 s with no back-off. In
   the last 50 s the hottest key answered 173 of 8,337 commands, 21 of 6,537 transfers and none of 1,835 wider
   transactions. Reads of the large key, and most calls on other keys, went on. The likely cause is that each loan holds a key for
   round trips between starved processes, and that turns go to calls too old to finish; that was not traced. Nor is it
   known whether 0.1.0 did better, or whether the keys would have recovered. The two late calls, of 3.50 and 3.51 s, were
   writes on the large key in that stretch, and look like finding 3.

   **0.3.0 eases this and does not end it.** Seed 7003 no longer showed it: at most 68 requests were open at full strength. With seed
   9303, before any fault, the hottest key answered 121 of 299 commands, 24 of 544 transfers and 6 of 41 updates in 10 s. Under
   faults and their retries it answered under a tenth of its writes for 90 s, and the busiest large key did no better. Both caught up
   only after a kill of everything had cut the load. No call was late.
6. **A restore into 0.2.0 lost every patch, and said nothing.** Commits with patches had a tag of their own, but a restore's
   records did not, so the old servers stored patches and never read them. 980 of 1,000 keys came back with an older
   value. Since e7ab90d a restore folds each patch into its row, and none does. The fault was never released.
7. **A lambda can starve on a value that is larger than `maxMemoryBytes`.** The audit's probe drew a cap of 1 MiB, and a
   write to its JSON value of 1 MiB ended as not applied ten times in a row. With two members on an idle cluster, `update` from the one
   that does not own the key failed so under every move policy, in 0.2.0 too. The owner evicted the key while the code ran, which
   voided the swap.

   **Fixed in cf0a5e9.** Two members with caps of 1 MiB updated values of 1 and 4 MiB, with lambdas of 0, 100 and 600 ms, under each
   policy. All 72 updates applied once; with the fix taken out, the 48 slow ones failed. Five lambdas of 800 ms on a key that the other
   member owned each ran once. Under `ALWAYS_MOVE`, two members' slow lambdas on one key can still void each other: two updates took
   24 runs, and one of them 2.6 s. When the 72 were repeated on 7a97d07, **one of those two timed out** as not applied, and the two
   took 46 runs. The other 71 applied once. On 478c25b one such update timed out again, and 71 applied once.
8. **Since cf0a5e9, a retried lambda keeps its key for a whole timeout.** In 44ac334 only a new write or the deadline ends the wait
   for a lambda's result, and a retry that is answered from its receipt writes nothing. Until then the key cannot be evicted, and counts
   among the twice `maxInFlight` keys that may have work. One thread updated 1,000 keys under request ids, then retried each once:

   | During the retries | Without cf0a5e9 | 44ac334 | 7a97d07 |
   |---|---|---|---|
   | Most memory held, with values of 256 KiB and a cap of 16 MiB | 15.5 MiB | **177 MiB** | 15.5 MiB |
   | Calls not applied, with `maxInFlight` 64 and a cap of 100 kB | 0 | **691** | 0 |

   No value was wrong, and the memory was free 4 s later. A longer `timeout` would hold more.

   **Fixed in 7a97d07**, as first tried in a scratch build: the wait ends as soon as `Writer.run` gets a swap on the newest state.
   On 478c25b the figures were the same as on 7a97d07.
9. **Since 7a97d07, one member's retry voids another's slow lambda.** A key has one wait for all lambdas on its
   newest state, and the retry ends it. The key's work then ends, and with it the state's name, even with memory to spare. One member
   updated a value of 200 kB with a lambda of 300 ms, while another called `update` on the key every 100 ms:

   | The other member's calls | 44ac334 | 7a97d07 |
   |---|---|---|
   | Retries of one applied request | 6 of 6 applied, in one run each | **6 of 6 timed out**, after ten runs each |
   | New writes | 3 of 3 timed out | 3 of 3 timed out |

   No value was wrong. A retry now costs a slow lambda what a new write does, and functions must be quick, so no promise is
   broken. In a scratch build a swap ends the wait only if no other member has reserved that state. There all 6 applied in one run, and
   finding 8 stayed fixed. That build was not taken, since the cause lay elsewhere: cf0a5e9 had moved the state's name from the key's entry to its
   work, to save 8 bytes a key. **It is back in the entry**, so the wait now decides only whether the key may be evicted.

   **478c25b fixes this while there is memory to spare.** With a cap of 16 MiB, 3 of 3 updates applied in one run each. With a cap of
   100 kB, below the value's size, **3 of 3 still timed out**: the retry ends the wait, and the key is evicted. That is what remains of
   finding 7. Without the wait, as in cf26f42, those time out with or without the retries.
10. **A wide `getAll` failed under a small `maxInFlight`.** In four short runs of seed 13001, the member that probes the limits
    drew a `maxInFlight` of 1,000. It ended with "This process has reached its limit of 1000 calls in flight", which the audit reports as a
    crash. The log names no call, but the probe reads 10,000 keys at once, and `getAll` starts a call for each key that it cannot read locally.
    The guide gives both limits, and does not say that one bounds the other. That code is the same in cf26f42, and the default of 32,768
    leaves room.

    **Fixed in a7910ed:** `getAll` reads in rounds of half of `maxInFlight`, which by default is one round. The short run of seed 13001 passed,
    and its probe's member again drew 1,000. With seven limits from 1 to 32,768, both forms of `getAll` read 10,000 keys, a third of them
    absent, correctly and in order.
11. **A `getAll` of several rounds can outlast `timeout`.** With a `maxInFlight` of 1 to 3, those reads returned after 3.3 to 3.5 s on an idle
    cluster, with a timeout of 3 s. A limit of 1,000 allows 20 rounds, so up to 60 s. The Javadoc and the guide's row for `maxInFlight` say that each
    round has its own timeout, but P4 and the row for `timeout` make no exception. The default is not affected. Both now say so; the rounds still do not share a deadline.
12. **The simulation's checker can reject a correct history.** Seed 15084689 fails as "P2/P7". A member ended with two deletes unanswered, both
    landed, and a transfer then saw both keys absent. `Serializer` places an unanswered write of one key only where that alone lets an answered
    call fit, and here it takes both. In a scratch copy whose second search tries every unanswered write, the same history has an order, and the search
    finishes. So no answer was wrong. The gap can raise a false alarm, but cannot hide a violation. Not fixed in a7910ed, where the seed still fails.
