# The last check of 0.9.1

A model-run tester who wrote none of the code recorded what clients sent and got back, and checked the record against [the promises](../../docs/promises.md).
Every server and member was a process with a network of its own. Each cluster had four to six cores of a busy machine, and up to 88292d9c two or three clusters shared five. So the runs say little about times.

## The promises, and what checked each

The harness and its rules are [those of 0.9.0's check](final-check-0.9.0.md#the-promises-and-what-checked-each). It is not in this repository.

| Promise | Added for this release |
|---|---|
| P1, a write that returned is kept; P2 and P7, linearizable keys and whole transactions | A standby's promotion, with the old primary frozen, running, restarted or cut off. `grow` and `replace`, with another fault meanwhile |
| P3 and P5, epochs and leases | Nothing. They are seen only by their effects |
| P4, deadlines; P6, request ids; P8, values; P10, expiry; P11, history | Nothing |
| P9, a thread's order | A whole shard is down for 5 to 10 s |
| P12, feeds | A separate program, on 570a84e5. Consumers stop before a shard's first event, and resume after `add-shard`, `remove-shard`, a kill, a return to 0.9.0's servers and a restore. None lacked an event or got `missed()`. No item aged out meanwhile |
| P13, timers | Half of the timers send a command, which runs once if and only if the timer did. An erased key's timers leave nothing, and those of a key with a longer name all run. Three more spoilt records show that these rules can fail |
| `watch`, `scan`, `getAll`, `putAll`, the availability table | Nothing. The added faults have no time limit |

## Runs

Each had four members. A late spell is a fault, or a time without one, in which some call missed the availability table; the checker fails such a run. Only the run in bold had a loss or a wrong answer.

| Commit | Seed | Cluster | Calls | Faults | Late spells |
|---|---|---|---|---|---|
| 570a84e5 | 440396632 | Bundled, without the additions | 212,438 | 10 | 1 |
| 570a84e5 | 718100388 | Gateways, promotions | 111,572 | 13 | 1. Three calls took up to 4.3 s in new JVMs, against P4 |
| 570a84e5 | 835409308 | Bundled, shards down | 123,341 | 6 | 2 |
| 570a84e5 | 626736604 | `grow`, `replace` | 119,406 | 5 | 1. No read was seen to come from a copy |
| 88292d9c | 306661744 | Gateways, rolled from 0.9.0 | 205,133 | 18 | 1 |
| 5b291218 | 654583683 | TLS, six replicas in three zones | 165,530 | 8 | 3 |
| 5b291218 | 916695809 | Gateways, promotions | 177,882 | 14 | 1 |
| 5b291218 | 266572842 | Bundled | 182,566 | 9 | 1 |
| 5b291218 | 423036435 | Gateways | 175,405 | 12 | 4 |
| 5b291218 | 162088798 | Bundled, rolled from 0.7.2 | 356,140 | 19 | 0 |
| 5b291218 | 1057736646 | Bundled, rolled from 0.9.0 | 428,151 | 22 | 1 |
| 4b57d38d | 835815610 | Gateways, rolled from 0.8.0 | 256,475 | 22 | 2, while all members ran 0.8.0 |
| 37a060be | 383635664 | `grow`, `replace` | 215,559 | 12 | 0 |
| 37a060be | 291863071 | Bundled, rolled from 0.7.2 | 384,965 | 20 | 0 |
| 37a060be | 159844228 | Bundled, rolled from 0.9.0 | 330,482 | 23 | 0 |
| eb5d3b79 | 48562455 | TLS, zones | 141,037 | 7 | 1 |
| eb5d3b79 | **679881961** | Gateways, promotions | 141,106 | 13 | 1 |
| eb5d3b79 | 13470269 | Bundled | 228,195 | 11 | 2 |
| eb5d3b79 | 320629133 | Gateways, rolled from 0.8.0 | 240,489 | 20 | 3 |
| 4778642c | 714717418 | Gateways | 158,666 | 13 | 5 |

A roll from 0.9.0 to 570a84e5 was stopped by hand, with no verdict: on full cores each restart took over 20 s.

## The find

**Another argument under a used id got the first request's result, and did not run.** It should have got `RequestIdReusedException`, by the promises' assumption on ids. It needs no fault, and 0.9.0 has it too.

The two fingerprints are `cba9ace94c90ee76` and `d6a6721de2ea6b3b`, and their canonical sums differ. But `Fingerprints.match` also compares each sum with the other's low bits, where 0.8.0 kept a second checksum.
Those now hold a `FormMark`, under a mask that is made from the sum. For this difference of one bit in the argument, 192 of the 2^28 sums match so, or one in 1.4 million. Other differences were not counted.

`MarkMatchesAnotherRequest` shows it in two of two runs on 4778642c, and on 0.9.0. Its control passes on both. The first guess, a commit that was lost in the promotion 4 s before, was wrong.

## Late calls

Most spells came just after the members had started. Others followed a pause, a restart or a change of shape, and two large ones, of 167 and 230 calls, followed a gateway's isolation while a full build shared the cores. None was traced.
These pairs had the same seed and number of cores. They show no worsening, and are too few to show a gain:

| Run | 0.9.0's late spells | The candidate's |
|---|---|---|
| A start, seed 5511 | 2, of 118 calls | 2, of 76 calls, on 5b291218 |
| A start, seed 5512 | 0 | 0, on 5b291218 |
| TLS and zones, 12 pauses, seed 771203 | 11 | 5, on 2f9bc2e5 |

## Not checked

- Any commit after 4778642c. That one, which has 587a03bc's change to the codec, had one run.
- The availability table on a machine with cores to spare.
- Power loss, wrong or stepped clocks, and a rebuilt coordinator.
- A roll from 0.7.2 on PostgreSQL or from 0.8.0 on the bundled store, and TLS with gateways or during a roll.
- Items that age out of a feed, and so the false gap that bc84359d ends; the gauge of overdue timers; a restart between a `replace`'s two lists; a plan that adds a removed shard; a full heap.
- Hundreds of members, changed classes, and the simulation's seeds.

The wrong answer was [fixed afterwards](../bugs/mark-taken-for-sum.md). At 76505e8d, the 100,000 seeds from 52000000 passed, with 10,000 each of `--timers`, `--feed`, `--history` and `--expiry`.
