# The last check of 0.9.0

A model-run tester who wrote none of the code recorded what clients sent and got back, and checked the record against [the promises](../docs/promises.md).
Every server and member was a process with a network of its own. All of them shared five cores with other work, so the runs say little about times.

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

## Runs

Each had four members. The calls leave out the market's and those on expiring keys.

| Commit | Seed | Cluster | Calls | Faults | Result |
|---|---|---|---|---|---|
| 01d7f8f4 | 94101 | PostgreSQL, two gateways | 137,208 | 11 | 10 stale reads. Three calls waited up to 1.6 s after a gateway was cut off |
| 01d7f8f4 | 93701 | Bundled, rolled from 0.7.2, then restored | 515,599 | 8, and 16 restarts | 3 stale reads |
| 01d7f8f4 | 94103 | TLS, six replicas in three zones | 89,871 | 2, neither of a zone | No loss or wrong answer. 48 calls were late with no fault, on full cores |

## Finds

**A retried transfer returned, and a later read showed the older value** (P2). Each of the 13 was a retry beside its first try, while the same id was in flight on two other keys.
That is the known bug of a retry that is answered by another key's commit. It needs no fault.

**Seed 93701 had not finished because of the checker.** It ran 0.9.0's `add-shard` on a cluster of 0.7.2, and waited on after that command had failed and said to upgrade first.
With 0.7.2's own command the shard begins, and the cluster rolls. The checker now also keeps [the documented order](../docs/upgrading.md), and adds or removes no shard during the roll.

## Earlier releases' fault programs

Of those that once showed a loss, a wrong answer or an outage, 67 ran on 01d7f8f4, and 60 passed. There was no time for the rest.

| Without a verdict | Why |
|---|---|
| `DeployMisplacesFields`, `DeployRewritesKnownFields`, `UnknownFieldsLost`, `ClaimedMailDuplicatesNewField` | Each ends on a `CodecException` that it does not expect, since the changed class is now refused. Its later cases do not run |
| `ReusedAddressSplitsTransfers`, `CopyAndOriginalBothServe` | Stopped after 240 s on full cores. Neither had found a loss |
| `MixedRetrySaysFailed` | It applies only up to 0.4.1 |

## Not checked

- Power loss, stepped clocks, a standby's promotion, `grow`, and `replace` or a rebuild under the record's load.
- A roll from 0.8.0, or on PostgreSQL, and the folders, backups and databases of earlier releases.
- The ageing, erasure and restore of history, feeds and timers, and changed classes under load.
- Hundreds of members, the simulation's seeds, and the example against the installed jars.
