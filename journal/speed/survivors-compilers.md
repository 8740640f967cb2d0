# What the survivors of a lost zone compile

## The problem

When a zone dies, the survivors' CPU is the limit, and their compilers take most of it. With 400 members the optimizing compiler had 38 cores and the engines 29.
[Taking the directory away](../ownership/orphans.md) gained nothing for that reason. We had inferred that the JVMs throw their code away when the branches of a failure are first taken.

A fleet of 12 members on four cores has the same load for each core as 96 on 32, and fails in the same way. All runs here are of this command, unless they say otherwise.

    taskset -c 0-3 ./leasehold lab run trades --members 12 --keys 60000 --rate 6000 --warm-up 60 --steady 5 --seconds 10 \
      --shards 1 --directories 1 --server-jvm=-Xmx768m --server-jvm=-Xms768m --faults kill-zone

## Where the time goes

The limit is about 3.5 s: the lease of 2 s, and then 20,000 reads and 20,000 writes at about 100 µs each on the three cores that the steady load leaves once it is batched. That cost is judged from the floor's, and was not measured here.
Each column is one run on a busy machine. "After" has this entry's warm-up, [the shorter lease](../ownership/lease-length.md) and [less work for each orphan](../ownership/orphan-burst.md).

| Cores, until all orphans took a write | Steady | Before: 8.1 s | After: 7.2 s |
|---|---|---|---|
| Members' optimizing compilers | 0.82 | 1.39 | 1.36 |
| Members' quick compilers | 0.07 | 0.29 | 0.24 |
| Members' engines | 0.58 | 0.57 | 0.49 |
| The lab's load, its reconnecting players, and callbacks | 0.46 | 0.51 | 0.49 |
| Servers' compilers | 0.12 | 0.47 | 0.56 |
| The servers' other threads | 0.62 | 0.48 | 0.44 |
| Idle | 24% | 1% | 0% |
| Calls that failed; of those, on other keys | | 37,390; 3,650 | 21,874; 1,273 |

There is no tail: half of the members were done after 7.6 s, and the last after 8.1. An engine waits ten times as long as it runs, and gets no more CPU in the failure than before it.

## What is compiled

The JVMs' own logs (`-XX:+LogCompilation`) give these means for the eight survivors, before any change. The optimizing compiler makes about 0.4 MB of code a second.

| | Start | The minute of load | 9 s from the kill | The next 20 s |
|---|---|---|---|---|
| Optimized: methods; KB | 372; 577 | 739; 1,549 | 224; 558 | 225; 764 |
| Quickly compiled: methods; KB | 2,948; 7,030 | 1,534; 3,913 | 582; 1,653 | 146; 423 |
| Traps | 35 | 87 | 140 | 26 |

**Two thirds of what is optimized in the failure is optimized for the first time, and most of that is the ordinary path of a write.** A member at 75 writes a second needs over a minute to reach the threshold of 5,000 calls,
and its 2,500 orphans push all those methods over it at once. The other third was thrown away, by a long tail of branches: the dearest cost 12 KB of 383, and the 60 dearest two thirds of that.
Many are in the JDK's maps and futures, or in the lab. So there was no short list of branches to remove.

## Options

Eight fleets ran side by side on a quiet 32-core machine, each on four cores, three times. All but the first row have the new warm-up, and all have a lease of 2 s and the old work for each orphan. The JVM options are the members', and only show what could be gained.

| | All writable, s | Thousands of calls that failed | Of those, on other keys |
|---|---|---|---|
| The old warm-up | 9.7, 9.1, 9.9 | 33, 17, 34 | 1.2, 2.0, 2.1 |
| **A warm-up that loses an owner** | 6.7, 8.3, 7.7 | 27, 27, 38 | 0.8, 0.8, 1.3 |
| That warm-up 15 times over | 5.1, 5.2 | 10, 20 | 0.8, 1.1 |
| No traps (`-XX:PerMethodTrapLimit=0`, and the same for each bytecode) | 8.1, 6.0, 6.6 | 34, 4, 17 | 1.5, 0.2, 0.5 |
| Compilers at the lowest priority | 8.2, 6.9, 6.3 | 36, 24, 13 | 1.1, 0.7, 0.6 |
| A directive that keeps the optimizing compiler off our classes | 8.7, 7.3, 10.0 | 43, 34, 39 | 4.7, 1.9, 3.0 |
| The quick compiler alone (`-XX:TieredStopAtLevel=1`) | 4.4, 4.7, 4.4 | 5, 11, 8 | 0.0, 0.8, 0.5 |

The warm-up now makes transfers and writes to vacant keys, kills one of its two members, and has the other read and write all of its keys, some with too short a timeout. That takes a fifth off the recovery and about halves the failures on other keys,
but not the failures in all. The fleet of 12 took up to 2 s longer to start.

The long warm-up gains more, since the ordinary path is then optimized before the load comes. It was not kept: it made the start 75 s longer on those cores, which is worse for a fleet that must come back, and one of its three runs outlasted the time that it was given.

With 400 members on separate machines, hosts without traps were no quicker than the others, and the quick compiler alone took the median host from 11.4 s to 6.6.

## With 400 members

Each row is one run on separate machines, with TLS. The later two have all of the changes between 6eb7d3fb and fa70a790, and not only these. [Where the time goes](where-time-goes.md) has the method.

| A zone is killed | Half of the members; 90%; the last, s | Calls that failed; on other keys | Cores of the optimizing compilers; of the engines |
|---|---|---|---|
| Before, after 50 s of full load | 11.4; 16.5; 25.0 | 1,015,000; 158,000 | 38; 29 |
| After, the same | 8.1; 13.1; 42.5 | 602,000; 75,000 | 45; 30 |
| After, with 310 s of full load | 7.2; 11.0; 21.4 | 362,000; 20,000 | 33; 32 |
| The aim | 90% in 5, and all in 7 | 150,000; 6,000 | |

In the second row other tenants took 31% of the last member's machine.

## Wrong guesses

- **That a fleet which has run for long would be spared.** After 310 s the optimizing compilers had fallen to 4 cores, and the failure took them back to 33. So the small fleet's finding about the ordinary path holds only for a JVM's first minutes.
- **That thrown-away code was the cause.** It is a third of the work, and no traps at all gained about a second.
- **That less optimizing would be enough.** The directive took two thirds of that compiler's CPU away and gained nothing. We infer that what hurts as much is the code that profiles itself, in which a method runs until its 5,000th call whether or not it may then be optimized.
  Only the JVM option skips that tier. A library could add such a directive at run time, so this was the hope for a cure without a flag.
- **That priorities would do it.** The compilers still got most of their CPU, since Linux shares it among the processes first. One such run lost two leases.

## What an old JVM compiles, and drills

Three members ran at three times the usual rate for about 100 s, which ages a JVM as five minutes do, and one was killed with a third of the servers. These are means of the two survivors' logs, for the 9 s from the kill. Each column is one run.

| KB of code | As it was | No traps | The warm-up 16 times, in the background | **Five drills** |
|---|---|---|---|---|
| Optimized in the 9 s before | 73 | 62 | 194 | 83 |
| Optimized for the first time | 277 | 279 | 181 | 137 |
| Optimized again | 320 | 29 | 169 | 142 |
| Quickly compiled | 1,351 | 667 | 712 | 593 |
| Optimized earlier in its life | 3,408 | 3,655 | 4,676 | 4,140 |

So in an old JVM half of the work is thrown-away code after all, through 161 different branches, of which the dearest costs 14 KB. The other half is the failure's own path.

A *drill* plays only the loss: 2,000 keys, a store that has no leader for 750 ms, a lease that takes 1.5 s, and a busy key. `Drills` runs five, from one or two minutes after the start, each once the machine has a core free. The start's warm-up now loses its leader too.

| One run of 400 members | Without, on 12 surviving hosts | With drills, on 20 |
|---|---|---|
| Calls that failed on a host; of those, on other keys | 3,469; 494 | **538; 98** |
| Half of the members had finished after; 90%; the last, s | 5.7; 7.7; 11.0 | 5.4; 7.1; 7.9 |
| A host's cores around the failure: compilers; collectors | 0.68; 0.12 | 0.58; 0.04 |
| Its members' cores in the 110 s of the drills | 0.89 | 1.06 |
| The median write p99 of the half minute in which they cost most, ms | 56 | 65 |
| Its members' cores in the minute before the kill; their engines' | 0.75; 0.33 | 0.72; 0.36 |

They cost a member about 3 s of CPU, once. The engines may be 9% dearer afterwards, since their code now has the failure's branches, but the members' total did not rise, and the hosts differ by as much.
We had expected the gain to come from the compilers. As much came from the collectors, probably because a drill makes the heap grow to what a burst needs.

A JVM that is under two minutes old gains nothing. One run with drills in the first seconds of four starved JVMs was worse than any other, at 11.5 s against 6.7.

## What stands in the way

No means that a library has will keep the JVM from profiling and compiling when a burst makes code hot. A JVM on four cores has two optimizing threads and one engine, and Linux shares its CPU evenly among them. So the engine gets a fifth to a quarter of its process's CPU until the
compilers are done. A directive that excludes a method holds for good, and Java cannot lower those threads' priority.

The servers have the same trouble, but it is small. A follower that became the leader spent 0.47 s of its role's thread on 10,000 orphans, cold code included, so their options were left alone.
