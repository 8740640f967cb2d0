# What TLS did to a fleet of 400

## The problem

With TLS, 40 of 400 owners lost at once took 7.4 and 7.8 s with 170,000 errors, where 0.3.0 had taken 3.5 s in plaintext. A fleet that was killed whole took 65 s to answer 99% of its calls.
[Nobody had profiled either](../speed/scale-out.md#tls-and-the-whole-list-of-faults), and a regression of the engine was not ruled out.

Every machine's threads were sampled twice a second, for time run and time waited, with its counts of accepted and refused connections. One machine's members ran under async-profiler, which also names the method that the compiler is working on.
Most causes showed with 128 members on 8 machines, 13 victims and 4 shards. All runs are single, and each set of machines had one or two that were half as fast as the rest. No run had a violation.

| 128 members, 0.5.0, the same machines | Writable after | Errors | Other keys' read, write p99 |
|---|---|---|---|
| Plaintext | 3.7 s | 397 | 29, 151 ms |
| TLS, twice in one run | 3.5, 3.7 s | 711, 827 | 137, 668 ms; 111, 420 ms |

So at that size TLS does not delay the takeover, and the engine is about where 0.3.0's was. That release's figure also had tuned JVMs, keys placed beforehand and 20 shards. What doubled the time had to grow with the size of the fleet.

## Four costs that grow with the fleet

| Seen | Cause | Now |
|---|---|---|
| The servers accepted some 500 connections in the takeover's first seconds, and compiled their TLS code | A leader that was 100 ms late had each member probe its followers, whose links had long been closed as idle. The handshakes made the leaders later. At 400 that is up to 13,000 of them | Followers are asked once the leader has not been heard for 500 ms, since an election takes 600 |
| Each survivor dialled each dead owner eight times, through the resolver's thread | A ping to a dead member is a dial | Once a second after a refusal |
| The side thread waited for a core forty times as long as it ran | A write that had been sent to a silent owner might have hung it, so it ran aside, one at a time, with two thread switches each. There are more such writes the more owners die | Only if its timeout is over 4 s. A hung member keeps its keys for longer than that |
| With those three mended, members still accepted 1,900 connections as the takeover began | Its calls go between members that seldom talk, and a link closed after a minute without one | Three minutes. About half as many were left, which are first contacts |

These were not measured apart in time to recover: a run of 400 costs 30 core-hours, and differs from the next by more than any one of them. At 400, the servers then accepted some 200 connections, and each survivor dialled each dead owner three or four times. A simulated scenario shows the side thread's queue.

The first try at the first row waited 500 ms from the first unanswered call. A test showed that this slows a member which comes to a leader that was frozen long ago, so the time counts from when the leader was last heard.
It also made a member stay with a silent gateway for 500 ms, which no test showed. Gateways hold no elections, and are now exempt.

| 400 members, 40 killed | Writable after | Errors in the takeover | Longest read |
|---|---|---|---|
| 0.5.0, two runs | 7.4, 7.8 s | about 150,000 | 3.6, 3.7 s |
| The first three mends, and those of the next section | 4.0 s | 770 | 1.3 s |
| All four, while shards were being removed | 3.9 s | 14,500 | 1.3 s |

The errors are writes that began just after the kill, and timed out as the leases ended, so their number hangs on the leases' phase. **The goals of 3.3 s and 250 ms are still missed.**
In the first of those runs the median machine was done after 3.5 s. The directory and the shards did their part within a second, on a third of their cores.
The members' machines were full: each engine waited five times as long as it ran, and the compilers took a quarter of the time, on branches that are first taken then. The engine's profile is flat.
A survivor has half a core, uses half of that in steady load, and is asked for 555 keys in 0.6 s. One killed owner causes the same compiling in every JVM, which is why its longest read was 356 and 245 ms.
Having the warm-up lose an owner might spare some of that. It was not tried.

## A cold fleet is bound by the compiler, and the compiler by TLS

After everything was killed, a machine's 16 members had 8 cores for a minute: the optimizing compiler 3.2, handshakes 1.2, the engines 0.8. Each engine waited seventeen times as long as it ran.
Of the compiler's time, the JDK's cryptography was about two thirds, and our own code a seventh. One method, the decryption of a TLS record, was 18%.
A third of its time before the load was PBKDF2: the key went through a PKCS12 store in memory, which stretches even an empty password.

A new JVM that makes 200 handshakes with itself and sends 30,000 small records shows the same. Its CPU in all, on JDK 17 unless stated:

| | To load the key | For the rest |
|---|---|---|
| P-256, a PKCS12 store | 0.92 s | 13.2 s |
| **P-256, a JKS store** | 0.18 s | 13.0 s |
| RSA 2048; Ed25519 | | 13.2; 11.6 s |
| AES-128; ChaCha20 | | 13.1; 11.1 s |
| JDK 25 | | 11.1 s |
| `-XX:FreqInlineSize=40`; the quick compiler alone | | 7.3; 5.5 s |
| Conscrypt | 0.3 to 0.6 s | 2.7 to 3.4 s |

We had expected the kind of key to matter. Nothing that a library can choose does, but for the store. Three designs were then run on fleets:

| Design | Outcome |
|---|---|
| **Finish handshakes before beginning more,** give up a dial that the other end's has overtaken, and do no work for a closed connection | At 128 members, 474,000 calls failed against 727,000, on other machines, and the worst second answered 66% against 25%. The time to 99% did not fall: the work is the same |
| The compilers at the lowest priority, by JVM options | No better, on the same machines: 577,000 failed. The engines got twice the CPU, and spent it in slower code |
| Conscrypt in every process | At 400, on the same machines as the JDK's TLS: 90% after 19 s against 46, and 99% after 37 s against about 68, counted from the last member's joining. A warm-up failed 14 calls against 322,000. But the takeover took 5.6 s against 4.0, probably since it shakes hands on the engine's thread |

The goal of 30 s is missed by all. A member with half a core has 15 s of CPU in that time. Its steady load takes half of that, and it needs about 16 s for compiling and 5 s for 430 handshakes.
Conscrypt is [documented](../releases/figures-from-the-manual.md#tls) and not shipped. In the fleet it was the first provider. A test then showed that this breaks the JDK's own TLS in that JVM, so the manual puts it fourth, which cost the same in the small benchmark.

## The servers' restart

A replica's watchdog queued its check behind up to 32 MiB of log, so a replay looked like a stuck thread. That was more than a wrong warning: a stuck leader stops its heartbeats, and its successor is replaying too. An applied entry now counts as an answer. Counting batches was not enough: after a power cut, one mebibyte could take over 4 s.

Then we bounded the replay, with a snapshot after a quarter of the usual log once a minute had passed (b4c907b). Two clusters ran `trades` side by side, and their stores lost power twice:

| | Calls failed for | Calls that failed |
|---|---|---|
| As before | 40, 36 s | 1.48 million |
| Four times as many snapshots | 38, 32 s | 1.44 million |

It was taken out. The same cuts took 23 and 37 s on a third set of machines, and 27 to 29 s with 0.5.0 on a fourth, so the machines decide.
The shards of one cluster took from 5 to 23 s to replay. A slow replica probably reads its rows one at a time from a disk whose cache is cold, but that was not profiled.
Reading the snapshot's tables in order first is the next thing to try.

## A new shard's first calls

In a doubling, each long wait came in the second in which a new shard got its first keys, and none with the large moves. That is when every member dials it, and its new JVM shakes hands.
The seal held keys for 11 to 34 ms. So we had a source that copies to a shard with no keys answer one commit of each member with the map, and a member dial the next such shard in any map that it takes (58d0ee6). No message is new, and 4,800 seeds passed.
By a mistake in the run's script, the doubling that was to measure it began during the warm-up. So it was taken out unmeasured, and the wait of 1.1 s stands. It is the first thing to measure again.

A move also spent a synced round on each 2,000 records that it scanned, even if a twelfth of them moved. It now gathers a page, and scans on while the target takes it.
Its first 1.5 to 5 s remain: the source writes out its buffers before it can be scanned. Moves in parallel need a version for each range, and were not built.

Doubling 12 shards then took 121 s where it had taken 203, and halving them 61 s where it had taken 93. The doubling met a lighter load at first.

## Not run

A run of 400 through three gateways was begun. Its 2 million keys took 57 s to load, against 12 s on shards, and it was stopped there for want of machine time.
