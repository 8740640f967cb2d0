# The cost of one message

## The problem

In a large fleet no two messages share a turn, and each finds a sleeping thread. In 0.3.0 a forwarded read woke four:
the caller's engine to send it, the owner's engine, the caller's engine for the answer, and a callback thread. Two are
needed. A profile of a member is 59% kernel, and no method of ours reaches 1%.

The small measurements here are of two members on a busy 32-core virtual machine with JDK 17, as in
[compilation.md](../speed/compilation.md). The variants of each table ran at the same time. A wake-up is dear on that machine, so
only their ratios mean much. It has no counters of instructions.

## Which transport

2,000 mixed calls a second for 40 s, before the engine was rebuilt; two runs, of which one of epoll's failed to start.

| | Engine's CPU for one call | Engine's CPU in all | Bytes allocated for one call |
|---|---|---|---|
| Netty's NIO (ec974d7) | 106, 107 µs | 11.0, 10.8 s | 2,490 |
| Netty's epoll | 105 µs | 10.5 s | 2,510 |
| Netty's io_uring | 112, 111 µs | 11.3, 11.4 s | 2,510 |
| **The JDK's selector and channels** (ac07da4) | 98, 104 µs | 9.4, 9.5 s | 2,340 |

We expected far more from dropping Netty's pipeline than 5% warm and 13% from cold. The native transports, which were
ec974d7 with three classes swapped, gain nothing when each turn has one message. The JDK's sockets were kept for two other
reasons: their [direct memory](network-faults.md#direct-memory) is fixed, and they belong to no thread, which both of the
following need. The price is 200 lines that drive the JDK's TLS engine.

## The caller takes the turn

A turn runs under a lock, and the wait for the sockets is outside it. A caller that finds the lock free and no task
waiting runs the turn itself, and writes to the socket. Three things keep that cheap and safe:

- The call sets a timer, which the sleeping thread knows nothing of. Waking it would undo the gain. So while callers
  take turns it sleeps 40 ms at most, which is the nearest that such a timer can be.
- A call within 20 µs of the last one queues, so a burst still shares a turn and a write.
- The engine runs no timer and no unknown code in such a turn. A non-blocking channel is not closed by an interrupt.

## Callbacks without a second thread

`Runnable::run` was the quick setting in 0.3.0, and was unsafe as a default: a callback that blocks stops the engine.
Now the engine's thread runs completions after its turn, outside the lock. A standby looks every 25 ms, and if a callback
has run for 5 ms it starts a new thread for the engine. Looking every millisecond would cost more wake-ups than it saves.

Slow callbacks go to the pool. The first rule sent all callbacks there for 500 times the length of any delay over 1 ms.
On a starved machine 40% of them then went to the pool, since a thread that loses its core looks like a slow callback.
Delays now run up a debt, of which 50 ms are forgiven, and they may take 0.5% of the engine's time.

| 3,000 mixed calls a second | CPU for one call | Wake-ups, the caller's own included |
|---|---|---|
| Neither | 153 µs | 2.26 |
| Both | 132 µs | 1.54 |

In the lab, with 16 members at 12,000 calls a second on eight contended cores, the engine's, the load's and the callbacks'
threads took 2.02 cores and 21,500 switches a second with neither, and 1.60 and 13,600 with callers' turns alone. That
run's latencies were worse, and its compilers twice as busy, which is how [compilation.md](../speed/compilation.md) began.

## Busy members

We suspected that callers' turns would cost a crowded member its batches, and tried switching them off there (26074e5).
Eight members at 120,000 calls a second on eight cores of a busy machine, alternately:

| | Members' cores | Read p50 | Read p99 |
|---|---|---|---|
| **Callers take turns** | 4.00, 3.78 | 0.24, 0.26 ms | 4.5, 9.0 ms |
| Not while crowded | 4.35, 4.18 | 0.26, 0.30 ms | 5.0, 8.4 ms |

So it was taken out again. One pair at 16 members and 750,000 a second had pointed the other way, 20.3 cores against 17.9
with no callers' turns at all, but the host withheld more than twice as much CPU from the cheaper run, which makes batches
larger. That rate deserves a quiet comparison.

In those larger runs most callbacks ended in the pool, whose threads took 2.5 cores and switched 74,000 times a second.
A turn's completions are now handed over together. What that gains was not measured.

The rests between turns ([wake-ups.md](../speed/wake-ups.md)) were kept. The one run without them had a read p99 of 118 ms against
36, but it also lost the most CPU to the host, so it shows little.

## TLS and JDK 25

`lab transport --tls`, one run of each at the same time:

| CPU for one round trip | 0.3.0 | Now |
|---|---|---|
| 64 B, 1,000 in flight | 1.00 µs | 0.56 µs |
| 512 B, 1,000 in flight | 3.6 µs | 3.8 µs |
| 64 B, alone | 214 µs | 173 µs |

On JDK 25 a mixed call cost the same 128 µs as on 17, and the compiler took 2.1 s against 2.5.

## Left alone

`Rpc` checks a group at most ten times a second while calls wait, and a member that is in use wakes 25 times a second
anyway, so its timers were not changed.
