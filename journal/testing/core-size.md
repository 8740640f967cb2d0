# Trying to shrink the core

## The problem

The core had 30,300 lines in 0.4.0 and was meant to shrink. At afb8584 it had 34,306, of which 11,000 are imports, comments and blank lines. The codec had 4,896, against an aim of 4,517.
We looked for what could go with no change of behaviour and no loss of speed. **Both aims are missed:** 219 lines left the core, and the codec gained 7 from longer names.

## How we looked

Every package but `key`, `owner`, `txn` and `call` was read through. The mechanical searches covered those too.

| Search | Found |
|---|---|
| Bytecode references to each internal class, method and field, from all modules | No method without a caller. Two methods that only a test reaches, and about fifteen that only servers and tools do |
| Parameters that are unused or always the same, and results that are always dropped | Two results |
| JaCoCo, over the tests of the core, the servers, the test kit, Spring, Protocol Buffers and compatibility, and 204 of the simulation's 233 | 519 of 13,331 lines never ran. Nearly all handle a failure, a rare type, or a gateway, whose tests on PostgreSQL were left out |
| `duplicates` | 54 pairs. 52 are alike only in shape, such as constructors, and two are messages that write themselves |
| What only 0.3.0 needed | It had gone already. Its greeting is still read, so that the refusal can name the release |

We had expected dead code, after a release that doubled the core. There was next to none: the lines are features, and mends of faults.

## What went

| Change | Lines |
|---|---|
| `Rpc.Group` had one implementation, and `Rpc` needed no adapter to be an actor (876c510) | 37 |
| `Directory` had one implementation too (7e34aa0) | 23 |
| The directory listed its open calls only to cancel them when its `Rpc` was dropped. It now closes that (8924ebe) | 35 |
| `GatewayRoute` had one user, which passed it every message as a parameter (56d82b3) | 37 |
| Five places made a daemon thread (e1caa3e); a result that nobody read (9fb5fd2) | 5 |
| Plain names for seven classes (7dc3441) | −7 |
| **Deleted** | **130** |
| Moved to the servers and the tests: rosters, lists of members, planning a move of ranges, and a constructor (1e6eaaa) | 69 |
| Moved to a test: the order of the engine's times (45c12f5) | 20 |

Coverage showed two holes. The order of the times was checked in `Tuning`'s initializer, which had never run, since the compiler copies constants to their users. And no test
made a read end in the middle of a TLS record. Both have a test now, and both passed.

## What was measured, and stays

JDK 17, on four cores of a busy machine.

**Deferring `Settled` until the next call.** At a high rate its gain had been [within the noise](../speed/wake-ups.md), and it takes about 45 lines. Eight members of an embedded cluster made forwarded writes, one at a time, with a pause of 0.3 ms.
The two builds ran at the same time, three times. The figure is the CPU of the caller's, engines' and callbacks' threads for each write, in µs.

| Deferred | Sent at once |
|---|---|
| 354, 322, 359 | 393, 366, 404 |

So it saves a tenth of a write where messages do not share a turn anyway.

**`Families`, which remembers each tag's reader.** It had been kept on a count of methods. The alternative asks the readers in turn, each through an array, and is about 30 lines shorter.
Nanoseconds of thread CPU to decode one message, compiled; the best of three alternating runs.

| | Forward | Response | A commit's verdict | A read's reply | The directory's reply |
|---|---|---|---|---|---|
| `Families` | 52 | 24 | 16 | 44 | 34 |
| In turn | 60 | 34 | 36 | 66 | 62 |

That is little beside a message's system calls, but it is a loss on every call.

**The changes above** cost nothing. By the first method, a write took 329, 303 and 311 µs before them, and 329, 299 and 311 after.

## What could not go

| Candidate | Why it stays |
|---|---|
| The direct binding of plain records, about 750 lines | It is the only piece that would meet the codec's aim, and reads take [over twice as long](../values/codec-second-look.md#size) without it |
| One way to set both mappers up for collections | Built. It saved one line, and changed the order of Jackson's modules |
| `Probe`, `Leading` and `NotLeader` as declared messages | Built. It saved 12 lines, and left the envelopes written in two ways |
| Declaring the messages of every call | They would take [twice as long](../network/declared-messages.md#what-it-costs) |
| `SharedPort` and `PollBatching`, 190 lines that serve the servers | Each would need a hook with one implementation in the node's loop. A member also dials shared ports, so that protocol would lie in two modules |
| `Layout.listedPartition` | Built. The roles would have depended on the cluster file's package, which is above them |
| `LinkFilter`, which only fault tests set | It must sit under every node of a process, servers' included |
| One class for the calls that `Routes` and `GatewayStore` send again | The base class would be as long as the two copies |

The servers' `Stage` was timed alone too, and [stays](../replication/raft-rounds.md#the-joined-stages-alone). A core of 30,000 lines would have to lose features, or speed.
