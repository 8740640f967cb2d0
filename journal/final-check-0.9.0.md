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
