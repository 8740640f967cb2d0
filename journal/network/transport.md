# The transport

## The problem

A write at the owner is one round trip to the store, and an operation elsewhere is one to the owner. A lone round trip
over loopback cost about 125 µs of CPU here, and one among 1,000 in flight cost 0.3 to 0.6 µs. Nearly all of the cost is
wake-ups and system calls, so the transport's job is to share them. It must also fit 1,000 JVMs on a machine, and leave
the protocol roles free of I/O so that they run under simulation.

All figures are from a 32-core virtual machine with JDK 17, shared with other work (load average 10 to 70). The tables
of rates come from `./leasehold lab transport`; the system call and memory counts from throwaway programs.

## One pass of the event loop is one turn

`Turns` wraps Netty's NIO handler: socket reads, then tasks from other threads, then the actor's `endTurn`, then one
write for each peer. Batches form by themselves under load, and nothing waits for a batch when there is none. The
actor's deadline is the selector's timeout, so a deadline that moves on every turn schedules and cancels nothing. The
price is a timer resolution of 1 ms.

One loop carried 1.7 to 3.2 million 64 B round trips a second over four runs. Each is one message in and one out.

### Netty's second wake-up: tried, and left alone

After another thread wakes it, Netty's loop wakes its selector once more to close a race. Our own task queue does not
have that race, so commit a9c2bce woke the selector directly.

| 1,000 lone round trips, with JVM start-up | `epoll_wait` | `write` | `read` | CPU of the sending loop for one, four runs |
|---|---|---|---|---|
| Netty's wake-up | 3,628 | 3,674 | 5,534 | 51, 56, 59, 39 µs |
| direct | 2,883 | 2,890 | 4,661 | 54, 52, 57, 36 µs |

The guess was that a fifth fewer calls would show as CPU. It did not rise above the noise, probably because the extra
calls never put a thread to sleep. It needed a `SelectorProvider` of our own, so it was reverted.

## Large messages go in pieces

A value may be 4 MiB. In one ordered stream, everything behind it waits. A message over 64 KiB is therefore sent one
piece a turn, while the socket has room, and small messages pass between the pieces. Actors already accept reordering.
It is now [eight pieces a turn](../calls/backlogs.md), and the figures here are for one.
Raft's pipelined appends would be rejected out of order, so a message can opt out, and that gave both designs to measure.

| 64 B round trips beside back-to-back 4 MiB messages; medians of three runs | p50 | p99 | large messages a second |
|---|---|---|---|
| no large messages | 0.16 ms | 0.35 ms | |
| in order | 3.0 ms | 7.8 ms | 266 |
| in pieces | 0.6 ms | 3.2 ms | 317 |
| in order, TLS | 10.5 ms | 21.4 ms | 73 |
| in pieces, TLS | 0.9 ms | 4.4 ms | 149 |

Pieces were expected to cost throughput, and gained some. What remains of the delay was not taken apart; the
candidates are encoding and decoding 4 MiB on the loop, and pieces already in the kernel's buffers. A second connection
would avoid the latter, but doubles the sockets and was not built.

## Crossed dials

Two members often dial each other at once. Both connections are accepted, and one is then retired: each end says that it
writes no more, and reads until the other has said so too. Idle connections close the same way, so neither case loses a
message or looks like a failure.

The first rule was that both ends keep the dial from the lower address, and retire the other at once. Reading it again
showed a hole. If the higher end has lost the kept connection and the lower has not noticed, each new dial is retired
before it carries anything, for up to a minute. Now each end writes on its newest connection, and only the higher end
retires, and only its own dial. `NodeTest` has the scenario.

A cut link is not left to TCP, whose retransmissions back off for minutes. A link that is still written to and has been
silent for about 2 s is pinged, and dropped about 3 s later. These times are counted in the node's own sweeps, so a
pause of this process is not blamed on its peers.

## Memory, and TLS handshakes

One node dialled 1,000 others at once, in a JVM with a 48 MB heap, the serial collector and C1 only. Single runs.

| | live heap | private memory | time to connect | CPU on the loop |
|---|---|---|---|---|
| the JVM alone | 2.0 MB | 24 MB | | |
| with a node | 3.6 MB | 34 MB | | |
| 1,000 connections | 6.1 MB | 42 MB | 0.5 s | 0.3 s |
| with TLS, handshakes on the loop | 16 MB | 84 MB | 4.7 s | 4.3 s |
| with TLS, handshakes on three threads | 16 MB | 90 MB | 2.7 s | 1.8 s |

An idle plaintext connection holds no buffer, which keeps it at 2.6 KB of heap. Handshakes on the loop held it for
longer than a lease, so their heavy steps moved to a pool whose threads end when idle. Still open: a change of the
coordinator's leader with 1,000 members on TLS makes them all dial at once, and that has not been run.

Building the TLS context with Netty's `SslContextBuilder` left 11.7 MB of live heap with Bouncy Castle on the class
path, against 4.4 MB with the JDK's own factories.

## Finding a leader without flooding it

A timeout for each call cannot tell a dead leader from a slow one, and resending to a slow one makes it slower. `Rpc`
judges silence for the whole group, and meets it with a 9-byte probe to every replica. It leaves a leader only when that
one says so, when its connection fails, or when it has been silent for 100 ms and another replica claims to lead. A hint
is probed before any request follows it, since stale hints can point at each other.

A request is resent on suspicion only if the leader has been heard from since, after four times the usual reply time,
and 32 in 100 ms at most. On a virtual clock, `RpcTest` has a frozen leader get one copy in 5 s, and the call answered
within 110 ms of the election.

The first version sent 411 needless copies of 12,288 calls to a leader that took 1 s to reply, where its test allowed
320. It timed the reply to a resent call from the last copy, which made the leader look fast, and it counted its budget
for each check and not by time. Such a reply may now only raise the estimate.

## No Netty

Only its buffer and one map were left, and they broke services that bring another Netty. Shading would have kept a megabyte of code for 250 lines' worth of use, so `Buffer` and `LongMap` replace them (713dda0).
Every stored sample opens as before. The gain in speed was not measured alone.
