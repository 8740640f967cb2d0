# Where the CPU goes, and the JVM's options

## The problem

The first run of the headline collapsed at 300,000 operations a second, and members used 25 µs for each operation. We
expected to find it in the engine. The profile was flat, and the causes were outside it.

Figures are single runs of `tidewater` with 4 members on 8-core virtual machines, a different machine for each row, so
differences under 2× may be the machine's.

## Memory that is touched for the first time

A quarter of the members' samples were in the kernel, zeroing new pages: 3 s for each GiB, as the host had to map them. So
heaps are touched at the start. At 150,000/s:

| Collector | Read p99 | Write p99 |
|---|---|---|
| ZGC (no huge pages on this kernel) | 14 ms | 47 ms |
| Serial, 8 MiB young | 6.9 ms | 21 ms |
| G1 | 3.7 ms | 14 ms |
| Parallel, 1.2 GiB young | 3.0 ms | 17 ms |
| **Shenandoah** | 2.0 ms | 10 ms |

Without the touched heap, Shenandoah had been the worst of all, and collapsed at 100,000/s.

## The compiler

Two dozen JVMs each compile the same code on the same cores. In 15 s of `trades` without tiers, four members spent 58 CPU-seconds
compiling and 15 in their engines. Each fault or overload then takes a branch that was compiled as "never", and starts it
again at the worst time.

| Options | `trades` at 80,000 to 100,000/s |
|---|---|
| Default | collapsed |
| No tiers | collapsed, though it was the best on `tidewater` at 100,000/s: 0.65 / 3.6 ms |
| Quick compiler only | 7.8 / 29 ms, steady from the first second |
| Less inlining | 12 / 51 ms; compiling over in 20 s |
| **Less inlining, no uncommon traps** | 3.1 / 14 ms |

That choice was made on `trades` and 8 cores, and it cost the headline. On 32 cores, with 16 members and one commit
(3e35302), in steps of 10 to 14 s after a warm-up of 40 s or more:

| Options | 600,000/s | 1,200,000/s |
|---|---|---|
| Less inlining, no traps | 2.0 / 8.8 ms, 18.6 cores | 10.4 / 38 ms, 21.6 cores |
| Default | 1.5 / 7.1 ms, 17.5 cores | 6.9 / 24 ms, 20.5 cores |
| No tiers, while nothing else ran on the machine | 1.4 / 6.2 ms, 18.6 cores | 2.5 / 10.7 ms, 22.7 cores |

The first two rows shared the machine with builds on six cores, so only they compare. The default has a fault of its own:
when the first idle connection closes, a minute after the start, every member throws away its hottest code at once. So the
two halves of the choice were timed apart, by giving half of the members of one run each setting. At 1,200,000/s, eight
engines used 3.78 and 3.77 cores by default, and 3.87 and 3.86 without traps.

The lab therefore compiles no traps, for 2%, and limits inlining only where the JVMs outnumber two thirds of the cores. It
does the same for every backend. A service that has a machine to itself needs none of this.

### That option stopped the servers for 100 ms

Once the disk had stopped stalling, one or two seconds of each minute still had a write p99 over 100 ms. We blamed the members' collections, which do
come in waves, and putting them out of step changed nothing. A watchdog thread in each process then showed a whole *server* standing still,
and a profile of the time taken to reach a safepoint named the sort of its write buffer. Our first mend, to unroll an inner loop there, did nothing either.

| Sorting 600,000 records, with a safepoint asked for every 5 ms | Longest wait for one |
|---|---|
| Default options | 4 ms |
| `-XX:PerMethodTrapLimit=0` | 88 ms |
| Both of the lab's trap options | 215 ms |

So it was the lab's own option, and a deployed server never had the pause. The lab's servers now run without it. The next run of 70 s had no second over 20 ms.

## The collector, again

- Shenandoah's control thread looks at the heap every millisecond. In 25 JVMs that was 0.45 cores; at 20 ms it is gone.
- A 2 GiB heap that is allocated from end to end seemed sure to cost cache misses, so we tried a serial collector with a 3 MiB
  young space. At 900,000/s the engines' user time fell only from 5.6 to 5.1 cores, and the pauses added 1.2.

### Collections that come in waves

Sixteen members that start together and allocate 230 MB a second each fill their heaps together. At 2,600,000/s the logs showed all of them marking within
the same two seconds, every 7 s, and the read p99 of those seconds was 3 to 14 ms, against 1.8 between them. [An earlier trial](wake-ups.md#both-gaps-again-measured-better), at 1,100,000/s,
had found no gain in parting them. The lab now starts each member's collections at a different fullness of its heap.

| 2,300,000/s, in this order, on a host that was getting slower | Read p99, p99.9 | Write p99, p99.9 |
|---|---|---|
| Out of step | 3.2, 7.0 ms | 12, 22 ms |
| In step | 4.7, 95 ms | 48, 255 ms |
| Out of step, and without pacing or class unloading | 4.2, 11 ms | 15, 28 ms |

Three runs are thin evidence, and the gain is in the far tail. It was kept because a real fleet does not collect in step either.

JDK 25 was expected to help. With compact object headers it gave the same p99s up to 1,500,000/s, and its generational Shenandoah gave 5.8 and 37 ms at 2,500,000/s, where 17 had just
given 3.9 and 27. One run each.

What the engines spend their time on is in [wake-ups.md](wake-ups.md).
