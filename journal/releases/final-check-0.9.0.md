# The last check of 0.9.0

Two model-run testers who wrote none of the code recorded what clients sent and got back, and checked the record against [the promises](../../docs/promises.md).
Every server and member was a process with a network of its own. All of them shared five or seven cores with other work, so the runs say little about times.

## The promises, and what checked each

| Promise | Rule for the record |
|---|---|
| P1, a write that returned is kept | After everything is killed, each acknowledged write, and each state that was read, is in the last reading |
| P2 and P7, linearizable keys and whole transactions | One order fits all results and real time. Gold is conserved, also in a restored backup |
| P3 and P5, epochs and leases | Only by their effects on the above |
| P4, deadlines | No call takes over 3.5 s while its process runs |
| P6, request ids | A retry, through any member, runs at most once and gets the first answer. A write that failed changed nothing |
| P8, values | Every byte reads back, for plain bytes and one JSON record |
| P9, a thread's order | Its appends keep their order, also behind one that ended as unknown |
| P10, expiry | No value comes back, ends early or is shown late |
| P11, history | A key's last value holds a hash of all its writes. Its history must give that hash, and hold each applied request once and nothing else |
| P12, feeds | A table's changes, a topic's events and `forEach` each give every write, first in its key's order, under one id. Nothing uncommitted comes, no gap is reported, and a handler's read shows the item |
| P13, timers | Each timer and sent command of an applied transfer runs once, and not early. None runs that was cancelled, or set by a refused transfer |
| `watch`, `scan`, `getAll`, `putAll` | Each state is checked as a read or a write, and none repeats |
| The availability table | After a single fault, calls on single keys wait no longer than the table says, plus 1 s |

The load has lists, registers, banks and expiring keys. A market adds transfers among five keys, which emit events, set timers and send commands.
Members repeat each other's requests at the same moment, and one request in eight has a twin with the same id on two other keys.
Each run shows that the checkers reject 74 planted histories, and five spoilt copies of its market's record if that is clean.

That harness was lost after the runs on 01d7f8f4, and the second tester built another from the same start. It is not in this repository.
Its market has five hot keys and 60 others, and ten spoilt copies. Its twins are transfers among five hot lists, each followed by a read, under the check of one order.
On the bundled store without zones, a backup is taken under load and restored into another number of shards. History, consumers and timers are checked there too.

## Runs

Each had four members, unless it says otherwise. A roll's faults include its restarts, and its market starts once it is over.
"Right" means no loss, no wrong answer and no call past its deadline. A late spell is a fault, or a time without one, in which some call missed the availability table. The calls leave out the market's and those on expiring keys.

| Commit | Seed | Cluster | Calls | Faults | Result |
|---|---|---|---|---|---|
| 01d7f8f4 | 94101 | PostgreSQL, two gateways | 137,208 | 11 | 10 stale reads. Three calls waited up to 1.6 s after a gateway was cut off |
| 01d7f8f4 | 93701 | Bundled, rolled from 0.7.2, then restored | 515,599 | 8, and 16 restarts | 3 stale reads |
| 01d7f8f4 | 94103 | TLS, six replicas in three zones | 89,871 | 2, neither of a zone | No loss or wrong answer. 48 calls were late with no fault, on full cores |
| b016b856 | 819351762 | Bundled | 216,641 | 12 | Right. 5 late spells |
| b016b856 | 833896068 | PostgreSQL, two gateways | 200,223 | 15 | Right. 4 late spells |
| b016b856 | 812364124 | TLS, zones | 135,195 | A zone killed, cut off, its link cut, and 4 more | Right. 4 late spells. The cores were so full that a quarter of the calls failed, and no read was seen to come from a copy |
| b016b856 | 812364124 | The same, with no other run beside it | 185,956 | 10 | Right. 3 late spells, of 8 calls and up to 1.4 s |
| b016b856 | 812364124 | The same, two members, `ADAPTIVE` | 98,828 | 4 lost zones | Right |
| b016b856 | 812364124 | That again, with the servers' full JIT | 88,959 | 3 lost zones | Right |
| b016b856 | 545713248 | Bundled, rolled from 0.7.2 | 307,282 | 19 | Right |
| b016b856 | 445708463 | Bundled, rolled from 0.8.0 | 417,307 | 24 | Right |
| b016b856 | 902623669 | PostgreSQL, rolled from 0.8.0 | 282,868 | 21 | Right. 4 late spells |
| 2fb8354d | 35474143 | Bundled | 283,623 | 14 | Right. One call of 1.4 s, in a new JVM |
| 2fb8354d | 92102002 | PostgreSQL, two gateways | 160,699 | 14 | Right. 2 late spells, with timeouts under `ALWAYS_MOVE` |
| 2fb8354d | 92102002 | The same, `ADAPTIVE` | 168,550 | 13 | Right |
| 2fb8354d | 639400496 | TLS, zones | 214,671 | 11 | Right. 2 late spells, of 3 calls and up to 1.8 s |
| 2fb8354d | 387578748 | Bundled, rolled from 0.7.2 | 338,940 | 19 | Right |
| 2fb8354d | 598770954 | PostgreSQL, rolled from 0.8.0 | 285,106 | 23 | Right. Reads waited while all coordinators were paused |
| 04785b23 | 964498340 | Bundled | 258,735 | 16 | Right |
| dec45edc | 64566843 | Bundled | 308,860 | 14 | Right. 1 late spell, of 6 calls and up to 1.7 s |
| dec45edc | 479312423 | PostgreSQL, two gateways | 186,069 | 15 | Right. Reads failed while all coordinators were paused |
| dec45edc | 58982643 | TLS, zones | 162,838 | 9 | Right. 2 late spells. In one, 93 calls were late or timed out just after the start, with no fault |
| dec45edc | 551794849 | Bundled, rolled from 0.7.2 | 302,524 | 21 | Right |
| dec45edc | 101586397 | PostgreSQL, rolled from 0.8.0 | 269,609 | 22 | Right |
| f793f8e3 | 871058899 | Bundled | 277,434 | 15 | Right |
| f793f8e3 | 176643394 | PostgreSQL, two gateways | 213,149 | 14 | Right |
| f793f8e3 | 576946962 | TLS, zones | 220,165 | 12 | Right |
| f793f8e3 | 1001025513 | Bundled, rolled from 0.7.2 | 353,160 | 20 | Right |
| f793f8e3 | 795316467 | PostgreSQL, rolled from 0.8.0 | 249,892 | 22 | Right |

In each later run with zones, one zone's servers and members are killed, and then one more server of each group restarts while that zone is away.

## Finds

**A retried transfer returned, and a later read showed the older value** (P2). Each of the 13 was a retry beside its first try, while the same id was in flight on two other keys.
That is the known bug of a retry that is answered by another key's commit. It needs no fault.
It was fixed in aa81bc05, and no later run shows it.

**Seed 93701 had not finished because of the checker.** It ran 0.9.0's `add-shard` on a cluster of 0.7.2, and waited on after that command had failed and said to upgrade first.
With 0.7.2's own command the shard begins, and the cluster rolls. The checker now also keeps [the documented order](../../docs/upgrading.md), and adds or removes no shard during the roll.

**Writes to a hot key timed out after a clean stop of a coordinator** (92102002). Three of the four members had drawn `ALWAYS_MOVE`, which is [a known issue](../../docs/known-issues.md). The same seed under `ADAPTIVE` had no late call.
The other late spells were not traced. They came on full cores, and often just after a JVM had started.

**A shard's leader stepped down while a lost zone's servers caught up,** in four of seven returns with TLS, and keys waited for 3 to 15 s. The harness runs servers with only the first JIT tier, to save CPU.
With the full JIT, as shipped, the leader stayed in three of three returns, and writes waited up to 2.6 s. Slow encryption of the backlog is a guess at the cause, and three returns are few.

**Two objections were the checker's own.** It expected a restored cluster's consumers to start at the first item, though they go on from the backup's place. It now credits them with what they had by then, and requires all the rest; the three records pass that.
It also holds PostgreSQL to the bundled store's row while all coordinators are paused (598770954, 479312423), where the table says that no call to the store is answered. That rule was left as it is. Nobody else has reviewed either judgement.

## Earlier releases' fault programs

Of those that once showed a loss, a wrong answer or an outage, 67 ran on 01d7f8f4, and 60 passed. There was no time for the rest.

| Without a verdict | Why |
|---|---|
| `DeployMisplacesFields`, `DeployRewritesKnownFields`, `UnknownFieldsLost`, `ClaimedMailDuplicatesNewField` | Each ends on a `CodecException` that it does not expect, since the changed class is now refused. Its later cases do not run |
| `ReusedAddressSplitsTransfers`, `CopyAndOriginalBothServe` | Stopped after 240 s on full cores. Neither had found a loss |
| `MixedRetrySaysFailed` | It applies only up to 0.4.1 |

## Not checked

- Any commit after f793f8e3, such as 4e0d3834's change to one line of `HistoryTables`.
- The availability table on a machine with cores to spare.
- Power loss, wrong or stepped clocks, a PostgreSQL standby and its promotion, `grow`, and `replace` or a rebuild under the record's load. So no run tests d1837229's fix for a fast clock.
- A roll from 0.7.2 on PostgreSQL, and TLS with gateways or during a roll.
- The ageing and erasure of history, feeds and timers, a key's `restore`, a timer that replaces another, and changed classes under load.
- Hundreds of members, and the simulation's seeds. [Another check](release-check-0.9.0.md) has the manual's steps and the data of earlier releases.
