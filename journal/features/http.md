# Serving other languages over HTTP

## The problem

A trial of 0.11.1 as a studio would use it ranked "other languages, and rights" second among what blocks adoption, and first for a studio in C# or C++.
From Node, `leasehold get` took 1.1 s and `history` 2.5 s, and no command ran a procedure. A hand-written Java front answered reads in 0.2 ms and commands in 4.5 ms,
but each studio would have to invent routes, ids, seven outcomes and authentication. Whoever could read a history could also erase it, and history did not say who wrote.

The Redis protocol was ruled out: its commands carry no request id, so a client library's retry would apply twice. A separate gateway was too, since only members have the procedures. gRPC could follow on the same calls.

## The library

Both served 500 fixed bytes on 2 cores of a busy machine, with wrk on 2 others. These are three alternating runs of 2 s, after 6 s of warming up.

| | Netty 4.1.138 | Jetty 12.1.15 |
|---|---|---|
| Answers a second, from the connection's thread | 128,000 to 156,000 | 174,000 to 180,000 |
| Their p99, with 64 connections | 20 to 28 ms | 2.9 to 3.6 ms |
| Answers a second, from another thread | 105,000 to 117,000 | 83,000 to 104,000 |
| Median of one request at a time; from another thread | 27 µs; 39 to 45 µs | 23 to 28 µs; 30 to 32 µs |
| Threads in the process | 23 | 90 |
| Log lines that hold the bearer token, with all logging on | 0 | 4 |

I expected Netty to be faster, and it was not. Both are far above the target, so the last row decided: an application that turns its root logger up must not write tokens to its log.
Netty's bad p99 did not come back in the finished module, which has 3 ms at saturation; I did not find its cause. The price is `Connection`, 300 lines that Jetty would have spared.
The module compiles against 4.1, which Spring Boot 3 manages, and uses nothing that 4.2 lacks. The example runs it on Boot 4.2's Netty 4.2.20.

## Keys that apply once

| What a client sends | Why not |
|---|---|
| Any text, dated on arrival | A retry after the retention looks new, and runs again |
| Any text, and the time in a second header | Libraries that retry by themselves refresh `Date`, and two headers can part |
| A ticket from the server | One more round trip, and the client must store it all the same |
| **A key that holds its time** | Chosen: a version 7 UUID, which many standard libraries make, or `NAME@TIME` |

The id's name is `http:TOKEN:KEY`, and a token's name has no colon. That keeps tokens' keys and results apart, and puts the token in history and feeds with no change to the write path or to a stored format.
The token's name, and not its secret, is the scope, so a retry survives a rotation. A key that is over 30 minutes ahead gets its own answer, before the member's limit of an hour.

**A `PUT` is an `update`,** whose text is a digest of the sorted body and the conditions. With `get` and `compareAndSet`, a retry of a write that had won would expect another value, and be told that its id was reused.
With a plain `put` wherever possible, the old build would put and the new one, which sees a missing field, would update, so a retry in a deploy would differ from its first try.
The costs are a second round trip away from the owner, turns on a hot key, and the kind `UPDATE` in history.

An `ETag` is a 64-bit digest of the decoded value. The API shows neither a key's version nor a typed table's bytes, and encoding again differs between members by a set's order, a cipher or an added field. Like `compareAndSet`, it does not see a change that was undone. It also does not see a new order of a set or a map.

## Rights

A procedure does not declare its tables. With a right for each table, a token that may run `pay` on gold and on gems could pay gems with gold. So a `run` right lists the tables by position.
A client cannot choose a time to live, since `buy` with one second to live would delete a player. A condition needs `read`, since it tests the value. The text of a procedure's exception goes only to a token that may read the keys.

| Where tokens are | |
|---|---|
| A file at each member | 400 copies to keep alike |
| A cache that a watch refreshes | A member that is cut off honours a withdrawn token for an unbounded time |
| A key for each token | A stranger's made-up names each cost a read of the store |
| **One key, read for each request** | Chosen. Read copies make that a look-up in the heap, and a withdrawal is linearizable. It caps tokens at 64 KiB, and a member that can reach neither that key's owner nor its shard answers 503 to everything |

## Values

The public API was not enough in three places. A codec's `decode` of a body with one unknown field would stop the whole process from writing that class, so the module reads as the engine does.
It needs the codec's outline to find 64-bit fields and to describe classes, and its digest for tags. `Leasehold.tables()` and `procedures()` were added to the API.

A `long` is always a string. Sending only large ones so would let a client work until the first rich player. Large numbers are refused on the way in, since nothing shows whether JavaScript has rounded them.

Demanding every field in a `PUT` would break all clients at each added field, and they would all set the override. So a missing field is refused only if the key has it set, as for an old Java build. A field that appears anywhere in the body counts as known, because generated clients leave out nulls.
That check knows classes, and not places: it does not see a value copied to another key, a class that is stored as an array, or what is behind a serializer.

## Ranks and metrics

A client cannot start a ranking, as it could by naming fields: that reads a whole table into the heap. The program passes in those that it serves. A score is a string, like every `BigDecimal`.
A ranking says which table it ranks, and is refused under any other, whose right would otherwise show its scores.
Metrics go through a listener, so the module needs no Micrometer. Its tags are the kind of call and the status, of which a client cannot make up new ones.

## Speed

The targets were 50,000 reads a second on 4 cores, and under 0.3 ms added at p99. [Performance](../../docs/performance.md#http) has the method and the finished figures. These runs alternated on a 32-core machine. In the third pair its host was short of CPU.

| Reads of owned keys | 2 threads | 4 threads, and tests by class |
|---|---|---|
| A second, with 64 connections | 47,000; 45,000; 22,000 | 82,000; 66,000; 47,000 |
| A second, with 4 | 38,000; 40,000; 27,000 | 24,000; 21,000; 10,000 |
| p99 with 4 | 0.21; 0.21; 1.2 ms | 0.25; 0.35; 2.1 ms |
| p99 with 1 | 0.22; 0.25; 0.27 ms | 0.25; 0.33; 1.7 ms |

The two changes were not timed apart. The second took `instanceof Map` and `List` off the walk through a value, where a profile showed 12% of the samples.
More threads raise the ceiling and slow a light load, since each then sleeps between requests. Waking a core costs much on that machine: a lone read took 145 µs there, and 64 µs on a busy one.

- **The rate is met** in the two quiet runs, also for other members' keys. An empty Netty handler takes about 14 µs of a core, and a read about 50 to 60. By the profile, half of the Java time is encoding the value, parsing it, quoting its longs and writing it again, and a sixth is the tag. One streaming pass, or keeping the bytes of a shared value, would save most of that.
- **The latency is at the edge for reads,** with 0.24 and 0.31 ms added. It was measured in a closed loop, and not at a fixed 50,000 a second.
- **It is missed for commands,** with 0.7 and 1.1 ms added, and 0.5 and 0.9 ms at the median. A command then woke a worker to start it, a worker to write its result, and the connection's thread twice.
  The second worker is now used only for large results. On a busy machine the gain was lost in the disk's noise (two pairs of runs, with 0.15 to 0.49 ms added at the median before and 0.33 to 0.48 ms after), and it has not been timed on a quiet one. The first hop stays because a thread that starts a write may run the procedure, and one that hung would take its connections with it.
  A way to start a call that never runs user code on the caller's thread would remove it.

### Where a command's time goes

[A trial](../attempts/http-hops.patch) timed each hop of a lone command, and alternated four designs in one member. These are three rounds on five cores of a busy machine, as the median and the p99 in µs.

| Design | Waking a worker | Parsing | Starting the call | The commit, and its wake-up | Back to the connection's thread |
|---|---|---|---|---|---|
| As it is | 77, 180 | 85, 188 | 232, 467 | 2,106, 7,935 | 85, 197 |
| The engine answers straight to the connection's thread | 79, 156 | 94, 181 | 257, 438 | 2,350, 8,770 | 3, 10 |
| That, and the worker that ran last runs next | 59, 140 | 67, 187 | 173, 431 | 1,963, 8,332 | 2, 9 |
| That, with no worker at all | 0, 2 | 53, 132 | 174, 438 | 1,682, 8,191 | 2, 9 |

A Java caller also pays the third and fourth columns. The other three add about 250 µs, on top of what a read adds for the socket, the token and HTTP itself. The disk's noise hid the differences between whole calls.
A read alone adds 0.24 to 0.31 ms at p99, so a command could meet 0.3 ms only if all three cost nothing, and parsing does not.

None of the three is in the product. The last is unsafe, since a procedure that hangs would take its thread's connections with it.

The first two were measured again, alone and together, with the store's files in memory so that no disk would hide them. The member had two cores, and the servers and wrk shared a third. These are µs, in four alternating rounds of 3 s after one that was still warming up.

| Design | Median of a whole command | The member's CPU for each | Medians of the first three hops and the last, added |
|---|---|---|---|
| In Java | 664, 668, 849, 690 | | |
| As it is | 1,030, 1,414, 1,026, 1,083 | 531, 882, 374, 434 | 219 |
| The engine answers straight to the connection's thread | 984, 1,267, 1,125, 977 | 554, 502, 424, 377 | 171 |
| The worker that ran last runs next | 867, 1,170, 892, 1,020 | 361, 460, 291, 380 | 186 |
| Both | 1,050, 1,040, 1,111, 852 | 373, 400, 449, 310 | 150 |

By the hops, the first gains 48 µs and the second 33. The second also won each round of whole calls, but both together lost two of four, so whole calls differ mostly by noise. Their p99s ranged from 3 to 12 ms in no order.

**Both stay out.** The first would decode each result, with the user's constructors, on a thread that serves many connections, and would add a look-up to every asynchronous call in Java. The second was tried as a pool with no bound. A bounded one needs a second pool or a queue of our own, since Java 17's fork-join pool stops for good once enough threads have idled out.
Together they would take about 0.07 ms off a miss of 0.4 to 0.8 ms.

### The targets

| Target | Measured | Profile | Attempts | A way left |
|---|---|---|---|---|
| 50,000 reads a second on 4 cores | 66,000 to 82,000, and 47,000 on a host that was short of CPU | Above | | |
| Under 0.3 ms added at p99, for a read | 0.24 and 0.31 ms | Half of the Java time converts the value's JSON | Two, above | One streaming pass over the value |
| The same for a command | 0.7 and 1.1 ms, before the second worker was taken out | The hops, above | That worker, and three designs | None that reaches it. Two designs gain 0.07 ms, and a read's own cost and the first hop together exceed the target |

## What is left

- Scans. Index queries are served, but the OpenAPI document does not list a table's indexes, and their speed over HTTP is not measured. HTTP/2, and CORS for browsers. Rights by a key's prefix.
- Each request's read of the tokens counts among the member's calls.
- A read that misses the heap may take a turn of the engine on the connection's thread. I did not check whether such a turn can run another call's procedure.
- The server's code is not warmed up at the start. A stranger who can reach the port can hold all its connections, for 10 s each.
