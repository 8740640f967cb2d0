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

The lab gives every backend the last set. A service that has a machine to itself needs none of this.

That choice was made on `trades` and 8 cores, and probably costs the headline. On 32 cores at 600,000/s, the baseline with no
tiers used 19.5 and 19.9 cores, against 19.6 to 21.6 for a later commit with these options, and in steps of a few seconds
it held the loose limits at 1,410,000/s, where the later one missed them at 1,000,000/s for 30 s. The two were not
compared on one commit, which is the next thing to measure.

## Wake-ups

With 16 members on 32 cores, all processes together use about 14 cores at 150,000/s, 15 at 300,000/s and 18 at 750,000/s.
The cost is nearly all in waking a thread whose caches are cold, about 60 µs here, and load makes turns longer rather than
more frequent. That is why the sustained rate is high and the CPU at a low rate is poor. Tried against it, switching every
6 s within one run on a machine that had other work:

| Change | Result | Kept |
|---|---|---|
| At least 250 µs between the engine's turns (814362b) | Members' CPU 13.7 → 12.9 cores at 900,000/s, with the same p99. At 750,000/s the quietest stretch's read p99 stepped from 1.2 to 2 ms, apparently as it came on; that run's phases were not logged | no |
| RocksDB's, the compiler's and the collector's threads at idle priority | No difference in p99 | no |
| Replication rounds 0 or 1 ms apart, joining the next for 1, 2 or 4 ms | Write p99 8.6 to 11.4 ms, but read p99 varied as much, which it cannot affect | no |
| `Settled` rides with the next call (90dfb93) | One message in three fewer for a remote write. Members' CPU 3.32 → 3.28 cores, the mean of four alternating runs each: within the noise | yes |

What would help is fewer hops, not cheaper ones: the caller's thread writing to the socket itself, and a Raft library that
runs on the role's thread.
