# A short common path

## The problem

In a fleet each call runs on cold caches, and its profile is flat: no method of ours takes 2%. Library code, with the JDK code that it calls, was 46% of the callers' and engines' threads, and the kernel a third.
The aim was 200 methods and 400 B for a forwarded read, 700 methods and 2 KB for a forwarded write, and a smaller engine. **All of that is missed.** The path is over a third shorter, and that saved 6 to 9% of those threads' CPU.

## How it was counted

An agent counts entries into the library's methods on two members of an embedded cluster, for blocking calls made one at a time on 3,000 keys that hold a number. Without the agent, the same program reads the threads' allocated bytes.

0.4.0's figures were 670 and 1,969, but its buffer was Netty's and was not counted, and it stowed no keys. So this work began at 1,242 and 3,558. The 96 frames of the [stack probe](../calls/callers-threads.md) are left out throughout,
since they come only with a caller's own turn. Counts vary by about 3% with the number of turns. The bytes include about 280 for a read and 630 for a write that the test kit's network allocates.

| Each line adds one change | Forwarded read | Forwarded write | Local write | Bytes of each |
|---|---|---|---|---|
| f9f6748 | 1,242 | 3,558 | 2,195 | 1,819, 7,400, 4,711 |
| A number is written and read in one call (8adf4d5); 0.3.0's forms went at the same time | 1,100 | 2,810 | 1,856 | 1,786, 7,135, 4,451 |
| Only the lines that hold something are looked at (d3ca441) | 1,082 | 2,773 | 1,824 | the same |
| Less for each message on a connection (be799f8) | 1,055 | 2,724 | 1,809 | the same |
| A write that meets no obstacle has no queue and no timer (29a1b9d) | 1,045 | 2,554 | 1,745 | 1,842, 6,784, 4,392 |
| Calls have checked steps, and are found without boxing (d1a398d) | 1,083 | 2,589 | 1,777 | 1,739, 6,550, 4,175 |
| A member with few keys stows none (b0847a4) | 806 | 2,316 | 1,499 | 1,410, 6,500, 4,045 |
| A key is looked up once in each half, and text needs no array (88cbf40) | 795 | 2,294 | 1,474 | 1,360, 6,045, 3,800 |
| Memory is looked at only in a turn that changed it (fea895f) | 750 | 2,264 | 1,450 | the same |
| The ledger's buffer is used again (b66a151) | **756** | **2,263** | **1,449** | **1,362, 5,636, 3,525** |

## What it gains in CPU

This machine's speed drifts, so the builds of each comparison ran *at the same time* on the same 8 cores. All are `tidewater` with 750 calls a second and 5,000 keys for each member, measured for 40 s after 80 s.
The figure is the cores of the callers', engines' and callbacks' threads, which include the load's own code.

| | Before | After |
|---|---|---|
| All of it, with others' changes of that hour (20059c6 and b66a151), 12 members | 1.27, 1.36 | 1.20, 1.24 |
| The threshold for stowing alone, 8 members | 0.86, 0.86, 0.81 | 0.76, 0.81, 0.79 |

With the servers, whose share is large here, the whole cluster's cores did not move: 2.53 and 3.03 before, 2.53 and 3.04 after. Stowing may account for most of the members' gain, and the other changes are too small to be told apart in CPU. They were kept on their counts.

## Why the count misleads

We took methods entered for the cost. But a method that is entered again is nearly free, and the cost is in the code and data that a call touches for the first time. Distinct methods, without plain getters, fell only from 396 to 311 for a read,
and from 656 to 574 for a write. The largest cut in the count, the numbers, removed hardly any.

Nor can the aims be reached by trimming. A forwarded write's messages and ledger still take about 480 entries for their fields alone, and running its command and checking its values about 140. A fifth of all entries are getters.

| Option | Why not |
|---|---|
| Fields in place of getters, and one hand-fused encoder for each message | It would lower the count, and change nothing that a compiler does not already do |
| A second path for a call that meets no obstacle, with no `PendingCall` or `Job` | Not built. Any call may yet need resending, and any write may be named by the next. So both objects are needed from the start, or their logic is written twice |
| A stack probe of one method, given a huge frame by the build | Not built. It rests on how HotSpot checks the stack, for 0.5% of the profile |
| Settled receipts also travel with the answer to a read | Built and dropped. We reckoned on 1% fewer wake-ups and never measured it. It also changed the simulation's random numbers, and `MovesTest` then saw 3 moves where it allows 2 |

One change was a mistake at first. Settling a receipt without waking its key decoded a busy key's whole ledger for each receipt, which the count, with one receipt to a key, could not show. e156a05 mends it.

## Where the bytes go

With 4 members at 80,000 calls a second on 200,000 keys, a member allocated 2,400 B for each call, 930 of them in the load's code and codec. A third of the whole is the local read of a stowed key: 380 B to copy the record out, and as much to decode it.
No other site of the library has more than 41 B.

- The copy cannot go to a reused array, since a codec may keep the array that it is given. That would take a new method in `Codec`.
- Keeping a key awake at 4 reads in 2 s, not 16, allocated 35 MB/s against 37 in one pair of runs. It was not kept.

## Callbacks on the engine's thread, alone

| With, without | All cores | Median write, ms |
|---|---|---|
| 8 members at 6,000 a second | 2.19, 2.26; 2.07, 2.12; 1.98, 2.05 | 4.8, 5.5; 3.5, 3.7; 3.0, 3.2 |
| 4 members at 40,000 a second | 2.64, 2.69; 2.43, 2.64 | 12.8, 12.2; 2.3, 2.4 |

That is under the 10% that was asked of them, and we had deleted them. But servers are nearly half of so small a cluster. With 16 members on 32 quiet cores they saved 1.9 of 17.5 cores at 300,000 a second,
and halved the share of reads over 2 ms at 750,000, from 6.1% to 3.0%. So they stay.

## Other ways to call

4 members at 20,000 calls a second on 200,000 keys, with one shard. The six variants ran at the same time, each on 5 cores of a quiet machine, three times.

| | Members' cores | Median read, ms | Median write |
|---|---|---|---|
| Futures on JDK 17 | 1.14, 1.11, 1.12 | 0.18 | 2.2 to 2.5 |
| With TLS | 1.10, 1.14, 1.16 | 0.17 to 0.18 | 2.0 to 2.2 |
| With JSON records | 1.15, 1.21, 1.17 | 0.18 to 0.19 | 2.2 to 2.5 |
| On JDK 25 | 1.10, 1.22, 1.14 | 0.18 to 0.19 | 2.2 to 2.5 |
| Blocking calls from platform threads | 1.93, 1.99, 1.95 | 0.32 to 0.35 | 2.5 to 2.8 |
| Blocking calls from virtual threads, on JDK 25 | 2.07, 2.12, 2.09 | 0.27 to 0.28 | 2.5 to 2.8 |

The last two include the lab's handing of every call to another thread, local reads too, which a service pays for each request and not for each call. We did not separate that from the wake-up that a blocked caller needs.
Virtual threads had first seemed to cost 3.3 times as much. That was the lab's meter, which made a timeline for each thread and so allocated 49 KB a call.

## The fleet shape on 32 cores

128 members used 16.3, 15.8 and 16.0 cores, against PostgreSQL's 22.8, 23.2 and 23.4 in alternating runs (afb8584). That is 0.69, where the aim was 0.5, and no better than 0.4.0's single run.

| | Cores | Switches a second | µs for each |
|---|---|---|---|
| Engines | 6.4 | 76,000 | 85 |
| The callers' threads, with the turns that they take | 5.5 | 78,000 | 71 |
| The same threads of PostgreSQL's clients | 2.8 | 71,000 | 40 |
| Shards | 2.4 | 26,000 | |
| The standby threads of the callbacks, which only look at a clock | 0.22 | 5,000 | 44 |

So merely waking a thread costs about 40 µs here, and those wake-ups alone are 6 of the 11.6 cores that the aim allows. With 10 such members, the engines woke within 6% of once for each message that single ownership needs.
In their profile the kernel had 42%, and no class of the library outside its loop and sockets over 1.7%. What remains is code and data that have left the caches between two calls.

A caller's two close calls count as a burst, after which its calls wake the engine for 2 ms. In a fleet that happens by chance, so we tried three (9a0ffdd). The engines woke 71,000 to 74,000 times a second instead of 77,000,
but they and the callers took 11.9 to 12.4 cores against 11.9. It was taken back.

## What is left

The engine did not shrink: these changes added about 300 lines to the core, a quarter of them for the calls' steps. A job's stage is checked, but its other flags, most of which serve transactions, are as they were.
