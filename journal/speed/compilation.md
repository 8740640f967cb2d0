# What the JIT costs a cold member

## The problem

While looking for the cost of a message, we found the members' compiler threads using more CPU than their engines, a
minute and more after the start. On stock JVMs each member's optimizing compiler took 9 to 11 s of CPU. For 128 members
on 32 cores that is most of a minute of the whole machine, and up to eight compiler threads in each JVM compete with its
one engine.

The compiler's log showed why. All of a member's methods become hot together, so none is already compiled when its
callers are. The same code is then inlined under a dozen roots, each to the compiler's limit of size, and each root is
compiled again after a branch that was not taken before. `Engine.receive` alone took 1.35 s.

## How it was measured

Two members and two one-replica servers on JDK 17. Each member made 3,000 calls a second at random times, half of them
on the other's keys and a quarter of them writes. The figure is the CPU time of the compiler's thread after 22 to 30 s.
The machine was busy, so the variants in each table ran at the same time, once.

| Diagnosis, with JVM options | Compiler's CPU |
|---|---|
| None | 9.4 s |
| Seven barriers by hand: the actor's entry points, send and flush | 10.0 s |
| Netty's buffer never inlined | 10.0 s |
| `-XX:FreqInlineSize=40`, against the default of 325 | 2.4 s |

We had expected the barriers to do it. They only move the roots: whatever is kept out, the compiler fills each
compilation up with something else. Only a general limit helps.

## The choice

A library cannot set JVM options, and the annotations that forbid inlining work only in the JDK's own classes. Compiler
directives can be added at run time, but that changes the host's JVM, and they have no limit of size. What a library does
control is the size of its methods. So a step of the build, `LimitInlining`, pads each method of `internal` that is over
35 bytes to 326 with unreachable code. The sources do not change, and the jar grows by 9 KB.

| Methods padded from | Compiler's CPU | Caller and engine, for one call at the end |
|---|---|---|
| None | 8.9 s | 123 µs |
| 120 bytes | 6.1 s | 130 µs |
| 70 bytes | 4.6 s | 129 µs |
| **35 bytes** | 3.7 s | 134 µs |
| The JVM option | 2.0 s | 130 µs |

So warm code is up to 9% dearer. At a fleet's 750 calls a second that is 0.008 cores a member, and the 5 s that were
saved are used up after ten minutes. The trade is made for the start, where the shortage is, and not for the total.

Netty's buffer and its handles were still a fifth of what was inlined, since each operation is a chain of small methods.
`OutlinedBuffer` overrides the operations so that they are padded too.

| | Compiler's CPU | For one call |
|---|---|---|
| From 35 bytes | 3.0 s | 118 µs |
| **And the buffer's operations** | 2.6 s | 118 µs |
| And everything from 12 bytes | 2.6 s | 125 µs |

## In the lab

On 32 cores that ran nothing else, single runs of `lab run tidewater --members 16 --keys 200000 --rate 750000 --warm-up
22 --seconds 8`, at 5b15eb7:

| | Errors | Members' compilers | All cores |
|---|---|---|---|
| Not padded | 1,424,070 | 21 cores | 30.3 |
| Padded | 0 | 0.9 cores | 20.3 |

It did not save the fleet shape at that commit: 128 cold members still collapsed within 20 s, with their compilers at
about 19 cores. Of what the compiler still does in a lab member, a third is the JDK's own code, much of it made hot by
loading classes and linking lambdas.
