# Where the time goes at full size

This entry keeps one table for each large run, so that each big change can be set beside the one before. The first is of 0.11.1 (4fb44e71), and chose the work for 0.12.0.

## 0.11.1: 400 members on 87 machines

These figures come from a model-written study of that release, and were not measured again for this entry. Each is from one run.

The run was needed because one 32-core machine holds 400 members only at a fifteenth of Tidewater's rate, and has no network. It asked how far steady calls are
from the floor, what the survivors of a zone's loss wait for, and what gives way first as the rate rises.

| The set-up | |
|---|---|
| Machines | 87 virtual ones with 4 cores each: 66 for members, 18 for 12 shards of three replicas, and 3 for the coordinator, which had 3 partitions |
| Load | `tidewater`, with 400 members, 2 million keys and 300,000 calls a second. 90 s of warm-up, then 120 s measured |
| Leasehold | As shipped, with TLS. The [floor](baseline.md) has no TLS, and ran on the same machines 15 minutes later |
| Network | Tunnels, which ran on the machines' own cores. A UDP round trip took 3.5 ms at the median and 61 ms at p99 |
| Other tenants | They took 10% of the median member's machine, and two thirds of the worst |
| Check | No violation in the 321 million operations of this run and the rising one below, with 13 ms allowed for the clocks |

With such a network no system can show a p99 of 10 ms, so only the ratios to the floor carry over.

### How long it took, beside the limit

| | 0.11.1 | The limit | Ratio | How the limit was found |
|---|---|---|---|---|
| A typical read | 0.32 ms | 0.24 ms | 1.3 | The floor, measured. Leasehold's medians include the zone's loss |
| The slowest 1% of reads | 44 ms | 38 ms | 1.2 | The floor, in the median second |
| A typical write | 14 ms | 12 ms | 1.2 | The floor |
| The slowest 1% of writes | 138 ms | 84 ms | 1.6 | The floor, in the median second |
| Cores of members and servers | 54 and 11 | 30 and 3.6 | 1.9 | The floor. The tunnels took 49 and 44 more |
| Failed calls in steady load | 213 in 100 s | None in 40 s | | The floor |
| A lost zone's keys are all writable | 34.7 s | About 4.5 s | 7.7 | Counted: the lease of 3 s, and then 665,000 writes at the floor's 100 µs each on 50 spare cores |

### The phases of a zone's loss

133 members and a third of the servers were killed, and all 665,000 of their keys were asked for within a second. A host has finished when each orphaned key that it asked for has taken a write.
The study timed this as one phase. Its first 3 s are the wait for the leases.

| Of the 44 surviving hosts | The first | Half | 90% | The last | The long tail |
|---|---|---|---|---|---|
| Had finished after | 11.6 s | 16.8 s | 19.0 s | 34.7 s | 15.7 s |

1.46 million calls failed. Of those, 720,000 belonged to the offered load, and the rest to players who reconnected. Over 1% of the calls on keys that had lost no owner failed too.

### What the machines did

| The median machine, in steady load | Computing | Kernel and network | On disk | Taken by other tenants | Idle |
|---|---|---|---|---|---|
| Members | 16% | 18% | 0% | 10% | 51% |
| Store | 10% | 32% | 7% | 8% | 45% |
| Coordinator | 6% | 24% | 6% | 35% | 28% |

| Threads, from 2 s after the kill until 20 s, about when 90% had finished | Cores that ran | Cores' worth that waited for a core |
|---|---|---|
| Members: compilers, which took 7 cores before the kill | 38 | 227 |
| Members: engines | 27 | 127 |
| Members: tunnels | 25 | 102 |
| Members: the lab's load and callbacks | 17 | 176 |
| Members: collectors | 7 | 58 |
| Members: handshakes | 3 | 29 |
| Shards' roles. The busiest ran 0.44 | 4.4 | 4 |
| Directory's roles. The busiest ran 0.51 | 1.1 | 1.5 |

### Why the last were last

They had slower machines. The last four hosts lost 25 to 41% of their CPU to other tenants, against 8% at the median. The same holds in steady load, where the tenth of the hosts that lost
most had p99s of 65 ms for reads and 166 ms for writes. Some of the store's machines lost over a quarter, and no shard's lead moved away from them.

### What gives way first

A second run had 8 million keys, and raised the rate steadily to 1.6 million calls a second.

| Calls a second | Failed | Write p99 of the median host |
|---|---|---|
| 470,000 | 0.03% | 570 ms |
| 1,000,000 | 0.05% | 700 ms |
| 1,600,000 | 0.13% | 2,000 ms, where the median write took 39 ms |

At the top the members' machines were 70% busy and the busiest shard's thread 61%, so the writes waited for each other and not for hardware. A lambda reserves its key for a round trip,
which then took 9 ms. The hottest key got 160 lambdas a second, and those need 1.4 s. How much of the 2 s that explains was not measured.

### What follows from it

| What the table shows | Its kind | The work for 0.12.0 |
|---|---|---|
| Steady load is within twice the floor | | None comes first |
| After a zone's loss the survivors have no CPU left, and compilers take the largest share | Busy | Give them less to do: fewer messages for each orphan, and no compiling at that moment |
| Calls on healthy keys fail behind the orphans | Waiting | One gate, with a share for each kind of work |
| Writes wait 3 s for a lease, which is also their deadline | Waiting | A shorter lease, if large runs allow it |
| The last hosts and the slowest calls are on machines that lost CPU | The tail | Move leads and busy keys away from a slow machine |
| A hot key waits for lambdas' round trips while nothing is full | Waiting | Commands must not wait for lambdas. Measure every workload with a round trip added, since loopback hides this |

## Steady load after the first changes for 0.12.0

The gate, the takeovers without the directory, the store's periods and the timing of calls have had no run at full size yet. On one 32-core machine, the baseline (ccecbc1d) and 5ddcb9af took three turns each.
No call failed, and no answer was wrong. The warm-up is short, so the figures include compiling. Other tenants disturbed the first two pairs.

    ./leasehold lab run tidewater --members 16 --keys 500000 --rate 500000 --warm-up 25 --seconds 12

| | The baseline | 5ddcb9af |
|---|---|---|
| Cores | 22.4, 21.3, 20.3 | 23.1, 22.9, 21.3 |
| Read p99, ms | 7.2, 16.9, 3.2 | 5.2, 8.1, 3.3 |
| Write p99, ms | 21.9, 46.3, 8.7 | 16.2, 26.5, 10.0 |

So steady load takes 3 to 8% more CPU in each pair. Which change costs that was not measured.

## 400 members, with owners in the rows and the gate

The questions, written before the run. One machine cannot answer them, since its 96 members share their cores with the servers, and it has no network.

1. What did the takeovers without the directory, and the gate, gain at full size?
2. How much of a zone's recovery would go if the survivors did not compile? Hosts of one run get different compiler options, which users will not have to set, to bound that gain.
3. How long does a zone that goes silent take? That has never been measured.

The set-up was that of 0.11.1's run, on other machines: 6eb7d3fb as shipped, with TLS, `tidewater` at 300,000 calls a second, and seed 7201. The floor was not run again. Each column is one run, and the three took turns on the same machines.
Their 170 million operations had no violation, with 10 to 13 ms allowed for the clocks, and no lease ended falsely.

| | 0.11.1 | Killed | Killed, and members have only the quick compiler | Silent | The limit |
|---|---|---|---|---|---|
| A typical steady read; the slowest 1%, ms | 0.32; 44 | 0.28; 44 | 0.34; 45 | 0.27; 47 | 0.24; 38 |
| A typical steady write; the slowest 1%, ms | 14; 138 | 16; 141 | 16; 158 | 14; 135 | 12; 84 |
| Members' cores while steady | 54 | 70 | 83 | 75 | 30 |
| Half had finished after, s | 16.8 | 11.4 | **6.6** | 10.4 | 4.5 |
| 90% | 19.0 | 16.5 | **7.6** | 17.8 | |
| The last | 34.7 | 25.0 | 15.6 | 54.5 | |
| Calls that failed in the 30 s, with the reconnecting players' | 1,460,000 | 1,015,000 | 392,000 | 944,000 | |
| Of the 6.1 million on other keys | Over 1% | 2.6% | 0.5% | 2.3% | |
| Calls that failed when the zone's members came back | Not known | 406,000 | 206,000 | 39,000 | |

0.11.1's phases are by host, and the new ones by member. By host, the killed run's were 16.5, 19.0 and 25.0 s. **So the work on the directory did not shorten the recovery at this size,** though fewer calls failed.
The steady cores are not comparable either: these runs measured 90 to 150 s after the start, and compilers and handshakes still took 18 cores then.

| Until 90% had finished | Killed | Only the quick compiler | Silent |
|---|---|---|---|
| Survivors' machines: computing; kernel and network; stolen; idle | 56; 24; 9; 11% | 50; 24; 10; 16% | Mixed with the frozen ones |
| Cores of the optimising compiler; of the quick one | **38**; 7 | 0; 8 | 31; 5 |
| Engines | 29 | 55 | 28 |
| Collectors | 7 | 1.5 | 6 |
| Handshakes | 5 | 6 | 8 |
| Cores' worth of threads that waited for a core | 785 | 463 | 717 |

- **The optimising compiler doubles the recovery.** Without it the engines get twice the CPU, and no call fails in the warm-up, where 1,830 did. The price is a fifth more CPU in steady load.
- **Our guess about why was wrong.** We had thought that the JVMs threw their compiled code away. In the silent run, half of the hosts had `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`, which stops most of that. Their median was 17.5 s, against 17.0.
  So the compiler is probably meeting newly busy code for the first time.
- **The next limit is the engines,** at about 600 µs of CPU for each orphan with the quick compiler's code.
- **The last hosts were mostly the slow ones.** The silent run's last had lost over half of its CPU to other tenants, and the next to last finished after 22.5 s.
- **A returning zone is a second outage,** since its new JVMs get their full load at once.

## 400 members, with a lease of 2 s, a warm-up that loses an owner, and native TLS

The questions, written before the run: what do these gain in a killed and a silent zone at full size, does the shorter lease end any member falsely on machines that lose CPU, and how far is steady load from the floor on the same machines?

The set-up and the seed were the same again, on other machines, with fa70a790 as shipped. Each column is one run, and all four took turns on the same machines. Other tenants took 11 to 24% of the members' machines, more with each run.
Leasehold's 240 million operations had no violation, with 8 to 17 ms allowed for the clocks. **No lease ended falsely.** One more start failed by a mistake in the time of the kill.

| | Killed after 50 s at the full rate | Killed after 310 s | Silent after 120 s | The floor |
|---|---|---|---|---|
| A typical steady read; the slowest 1%, ms | 0.24; 41 | 0.26; 62 | 0.32; 66 | 0.25; 46 |
| A typical steady write; the slowest 1%, ms | 10; 120 | 12; 170 | 13; 206 | 9.9; 116 |
| Members' cores while steady; of those, compilers | 76; 17 | 61; 4.5 | 71; 11 | 30; 3.8 |
| Steady calls that failed, in a million | 3 | 4 | 3 | 0 |
| Half of the members had finished after, s | 8.1 | **7.2** | 10.3 | The limit is about 3.5, with the shorter lease |
| 90% | 13.1 | **11.0** | 14.9 | |
| The last | 42.5 | 21.4 | 20.4 | |
| Calls that failed in the 30 s, with the reconnecting players' | 602,000 | **362,000** | 533,000 | |
| Of the 6.1 million on other keys | 1.2% | 0.33% | 0.84% | |
| Calls that failed when the zone's members came back | 146,000 | 127,000 | 6,400 | |

Some hosts of the first run were late for their step. Its kill came about as soon as that of 6eb7d3fb's run above, which took 11.4, 16.5 and 25.0 s, and failed 1,015,000 calls. The silent run came a minute later than the earlier one, so the two do not compare as well.

| Until 90% had finished | Killed after 50 s | Killed after 310 s |
|---|---|---|
| Survivors' machines: computing; kernel and network; stolen; idle | 54; 21; 8; 17% | 53; 24; 11; 12% |
| Cores of the optimising compiler; of the quick one | 45; 8 | 33; 6 |
| Engines | 30 | 32 |
| The lab's load, and callbacks | 14 | 17 |
| Handshakes | 1.8 | 1.0 |

- **The recovery is better, and still about three times the limit at 90%.** The aims were 5 s for 90%, 7 s for all, and under 0.1% of the calls on other keys.
- **The compilers are still the largest user, also in a fleet that has long been warm.** After five minutes they had fallen to 4.5 cores, and the loss took them back to 39. So it is not mainly the ordinary write path that they compile.
  The run with only the quick compiler, above, is still the best one, and it had neither the shorter lease nor native TLS.
- **The last tenth were on slower machines** in all three runs: they had lost 29 to 34% of their CPU, where the median had lost 7%. Their orphans are asked for by their own players, so no other member can do that work.
- **Warm, steady load takes twice the floor's cores,** and its p99s are 1.3 and 1.5 times the floor's.

## 1,000 members, with ids and history

The questions, written before the run. One machine holds 1,000 members only at a fiftieth of the rate, with tuned JVMs and no network.

1. Does the fleet hold 2 million calls a second on 20 million keys, with an id on every write and history on? If not, at what rate does what give way?
2. How far is it from the floor on the same machines?
3. How long does the loss of a zone take at that size, and what do the survivors compile meanwhile?

| The set-up | |
|---|---|
| Machines | 225 virtual ones with 4 cores each: 168 for members, 54 for 36 shards of three replicas, and 3 for the coordinator, with 3 partitions and 8 GiB of heap |
| Load | `tidewater --members 1000 --keys 20000000 --rate 2000000 --ids 100 --history --warm-up 190 --ramp 160`, on 0e351f05 as shipped, with TLS |
| The floor | The same rate on the same machines ten minutes later, with no TLS, ids or history, after 55 s of warm-up |
| Network | Tunnels on the machines' own cores, which took about one core of each. A UDP round trip took 9 ms at the median and 134 ms at p99; 5 and 112 ms under the floor |
| Other tenants | They took 8% of the median member's machine, 28% at the 90th percentile, and over half of the worst. Under the floor they took 15% and 45% |

**We spoiled the measured part of this run.** After 185 s we attached Flight Recorder to all three coordinators, on machines that were already 80% full. They stalled and lost their leaders for 20 s, and 690 leases ended falsely.
So the steady figures below are from the 25 s before that, at the full rate, and the zone was lost while the fleet was still taking its keys back. Start a recorder with the JVM, and on one replica only.

| Calls a second, as the rate rose | Failed | The median host's read p99, ms | Its write p99 |
|---|---|---|---|
| 100,000 | None | 140 | 400 |
| 290,000 to 540,000 | 0.04 to 0.4% | 260 to 1,250 | 690 to 2,900 |
| 660,000 to 1,220,000 | 0.7 to 3.6% | 1,200 to failed | Failed |
| 1,290,000 to 1,880,000 | 0.5 to 1.2% | 510 to 1,950 | Mostly failed |
| 2,000,000 | **0.3 to 0.6%** | 450 to 630 | 1,900 to failed |
| The floor at 2,000,000 | None in 25 s; 0.1% in its warm-up | 150, for the whole fleet | 264 |

**So the target is missed: 0.01% of failures, and p99s within 1.25 times the floor's.** Failures were worst at half of the rate, and fell as it rose further. So new JVMs and keys' first touches cost more than the rate itself.

| Cores, at 2 million calls a second | Leasehold | The floor |
|---|---|---|
| Members' engines | 148. The busiest had a whole core | 40 |
| The lab's load, with the calls' work on its threads; callbacks | 85; 11 | 48; 0 |
| Members' compilers | 31, from 136 two minutes earlier | 4 |
| Members' handshakes. Each host still opened 13 connections a second | 6 | 0 |
| Tunnels on the members' machines | 151 | 144 |
| Shards' own threads; RocksDB's; their machines' tunnels | 25; 12; 47 | Not fetched |
| The directory's threads; the leases'; their machines' tunnels | 2.0; 0.7; 3.3 | |

| The median machine | Computing | Kernel and network | On disk | Taken by other tenants | Idle |
|---|---|---|---|---|---|
| Members | 38% | 33% | 0% | 8% | 18% |
| Store | 27% | 39% | 3% | 9% | 21% |
| Coordinator | 27% | 38% | 1% | 14% | 19% |

- **The coordinators' machines were that full from 600,000 calls a second on,** mostly with packets. Over a third of the leases' thread went into answering requests for the layout, and a third of the directory's into compacting its tables.
- **Shards' leads were handed over 79 times in three minutes,** from machines that were slower than their peers.
- **The zone's 6.7 million orphans took writes after 102 s at half of the members, 109 s at 90% and 117 s at the last,** on top of the lost leases. The last tenth had no slower machines and no more work.
- **No answer was wrong** in 586 million operations, with 16 ms allowed for the clocks. That includes the false expiries and the zone's loss.
- **The keys' histories were checked on only 54 of the 168 hosts,** with no violation. On the others a read of a history timed out after 30 s, which ended their check. The lab now repeats such a read.

## 400 members, with wide lanes and rehearsals

The question, written before the run: what do lanes that stay wide in a burst of orphans, and rehearsals of a loss in the background, each gain when a warm fleet loses a zone? Hosts of one run get different settings, so that they share the servers and the moment.

The set-up and the seed were those of the earlier runs with 400 members, on other machines, with 3eec59f9. The zone was killed after 170 s at the full rate, and did not have the leases' leader. It is one run, and the floor was not run again.
Its 83 million operations had no violation, with 14 ms allowed for the clocks, and no lease ended falsely. These machines were quieter than the earlier ones: other tenants took 5% of the median.

| | fa70a790, killed after 310 s | 3eec59f9, all hosts together | The aim |
|---|---|---|---|
| A typical steady read; the slowest 1%, ms | 0.26; 62 | 0.16; 17 | |
| A typical steady write; the slowest 1%, ms | 12; 170 | 7.8; 63 | |
| Members' cores while steady | 61 | 51 | The floor took 30 |
| Half of the members had finished after, s | 7.2 | **5.7** | |
| 90% | 11.0 | **7.1** | 5 |
| The last | 21.4 | 12.9 | 7 |
| Calls that failed in the 30 s, with the reconnecting players' | 362,000 | **133,000** | 150,000 |
| Of the 6.1 million on other keys | 0.33% | 0.20% | 0.1% |
| Calls that failed when the zone's members came back | 127,000 | 30,000 | |

| Surviving hosts, by their setting | Hosts | A host's last member had finished after, s: the median; the worst | Failed calls for each host; of those, on other keys |
|---|---|---|---|
| The old lanes | 12 | 6.8; 12.9 | 6,711; 372 |
| Wide lanes | 12 | 7.0; 11.0 | 3,469; 494 |
| Wide lanes and rehearsals | 20 | 7.1; 7.9 | **538; 98** |

**Both changes save calls, and neither shortens the median host's recovery.** So the shorter recovery came from the quieter machines, or from the other changes since fa70a790.
Until 90% had finished, the survivors' machines computed for 54% of the time, spent 23% in the kernel and the network, lost 8% to other tenants and idled for 15%. The optimising compilers still took 32 cores, and the engines 34.
The last tenth of the members waited longer for a core, with no more work and hardly slower machines.

## 1,000 members, with shared packets to the shards

The questions, written before the run: do [requests that share packets](convoys.md), and the other changes since 0e351f05, end the failures of the first run? How long does a zone's loss take at this size when nothing else disturbs it, and what do open links to every server gain?

The set-up, the command and the seed were those of the first run with 1,000 members, on other machines, with 0525987e. It is one run, and the floor was not run again. A UDP round trip took 6 ms at the median and 115 ms at p99.
Other tenants took 7% of the median member's machine, 22% at the 90th percentile and 56% of the worst. **No answer was wrong** in 474 million operations, with 14 ms allowed for the clocks. All keys' histories, of 67 million writes, were right too. No lease ended falsely.

| At 2 million calls a second | 0e351f05 | 0525987e | The floor, on the first run's machines |
|---|---|---|---|
| A typical read; a typical write, ms | | 0.70; 67 | 0.31; 13 |
| The median host's p99 of reads; of writes, ms | 450 to 630; 1,900 to failed | 180 to 330; 860 to 1,430 | 150; 264, for the whole fleet |
| Calls that failed | 0.3 to 0.6% | **0.45%** | None |
| The worst of the rising rate | 3.6% | 0.9% | |
| Members' cores | 290 | 268 | 94 |
| Hand-overs of shards' leads before the kill | 79 | 30 | |

| The median machine, while steady | Computing | Kernel and network | On disk | Taken by other tenants | Idle |
|---|---|---|---|---|---|
| Members | 34% | 33% | 0% | 7% | 22% |
| Store | 21% | 38% | 4% | 8% | 28% |
| Coordinator | 17% | 44% | 6% | 4% | 27% |

**The failures are no fewer, but they now fall on few hosts.** Of the 364,000 in the 40 steady seconds, 221,000 were on one host, which had lost 56% of its CPU and had none idle, and 13,000 on another that had lost 48%.
The median host had 160. The floor needs a third of the CPU, and so fits on such a machine. Most of the rest were on the 50 hosts that use the hottest key. We first guessed that it had stayed with a starved owner,
but the same hosts failed in the first run too, and [its lambdas are the likelier cause](convoys.md).

| The loss of a zone: 333 members and 6.7 million keys | Half of the members | 90% | The last | The aim |
|---|---|---|---|---|
| All of their orphans took a write after, s | **28.6** | 57.5 | 173.8 | 10 |

In the 30 s, 15.1 million calls failed. That includes 7% of the calls on other keys. Another 5.8 million failed in the 33 s after the zone came back, while many survivors had not finished. Some hosts were late for their step.
The limit is about 7 s, counted: the lease of 2 s, and then 6.7 million writes at 100 µs each on about 140 cores, which the floor's members and their tunnels would leave of the survivors' 448 after other tenants. Leasehold's steady load leaves none of those.

In the first 20 s the survivors' machines had almost no idle time. Their engines took 87 cores, their compilers 72, the tunnels 82, the lab's load 30, their collectors 22, and the lab's own processes 23. The last tenth of the members waited longer for a core, with no more work.

**Open links to every server gained nothing here.** Half of the hosts had them. Their median took 31.5 s and failed 134,000 calls, against 30.8 s and 130,000 without.

## The runs before the release of 0.12.0

The questions, written before the runs. One machine holds 400 members only with tuned JVMs, a fifteenth of the load and no network.

1. How long does a silent zone take at 400 members, now that every member rehearses? It was last measured at 20 s, before most of the changes above.
2. What do a killed zone at 400 members, and the target load at 1,000, take on the final code?
3. Do 400 members keep every promise under `mixed`, with history, a feed and timers? That takes one whole machine of 32 cores.

### A silent zone at 400 members

One run of 1e8f2c74 on 87 machines, as in the run with rehearsals above, but with `--faults pause-zone` and the seed 7401. The zone's servers were frozen with its members, for 30 s.
Other tenants took 15% of the members' machines. Its 86 million operations had no violation, with 14 ms allowed for the clocks, and no lease ended falsely. One steady call of 9 million failed.

| | Half | 90% | The last, or the slowest 1% | The aim |
|---|---|---|---|---|
| A steady read; a steady write, ms | 0.22; 10 | | 52; 155 | |
| Members whose orphans all took a write, s | 8.2 | 9.6 | 18.3 | 8 for the last |

365,000 calls failed, among them 0.76% of those on other keys. Only 2,400 failed when the zone woke, since its JVMs were warm.
Until 90% had finished, the members' machines computed for 36% of the time, spent 19% in the kernel and the network, lost 9% to other tenants and idled for 36%. A third of them were the frozen ones, so **the survivors had no idle time.**
Their optimising compilers took 29 cores, and their engines 35. The last tenth waited twice as long for a core as the median member, with no more work.

### 400 members under `mixed` do not fit into 64 GiB

A first try at the third question, on 1e8f2c74, used a machine with 62 GiB and no swap. Memory was full after four minutes, the coordinators stalled, and the lab gave up when `add-shard` got no answer. No record was checked.
With no history, feed or timers, 0.9.0 had needed 43 GiB.

### 400 members under `mixed`, with 128 GiB

    ./leasehold lab run tidewater --tuned --members 400 --keys 2000000 --rate 20000 --warm-up 45 --seconds 60 --faults mixed --seed 7402 --history --feed --timers

On the final code this found **no violation in 6.1 million operations.** The histories and the feed had each of the 2.4 million changes, and none of 1,000 chains of timers broke. No lease ended falsely.
The seed cut off a coordinator and two members, killed a member, killed every process amid `add-shard`, and then removed a shard and changed the partitions.
111,000 calls failed. Starting 400 JVMs again on 32 cores took 85 s, in which no calls were made, so changes came up to 61 s late and timers up to 98 s.

An earlier run of that seed, one commit of shipped code before, was cut off by our own time limit while it checked, and gave no verdict. It took up to 77 GiB.
About 400,000 calls failed in it, 140,000 of them in a stall of 15 s around `set-partitions` that was not traced.

### 1,000 members on the final code

One run of a5931572 on 225 machines, with the earlier command and the seed 7403. The floor was not run again. Other tenants took 11% of the members' machines.
**No answer was wrong** in 481 million operations, with 12 ms allowed for the clocks. All keys' histories, of 67 million writes, were right too. Two leases ended falsely, both on one host.

The lab now [sends a lost zone's players on time](../ownership/long-bursts.md#the-lab), where it held them back for 11 s. So the second table's columns do not compare the product alone.

| At 2 million calls a second | 0525987e | a5931572 | The floor, on the first run's machines |
|---|---|---|---|
| A typical read; a typical write, ms | 0.70; 67 | 0.71; 65 | 0.31; 13 |
| The median host's p99 of reads; of writes, ms | 250; 950 | 232; 946 | 150; 264, for the whole fleet |
| Calls that failed | 0.45% | **0.22%** | None |
| Members' cores | 268 | 268 | 94 |

While steady, the members' machines computed for 35% of the time, spent 33% in the kernel and the network, and idled for 22%. The median host failed 126 calls and the worst 21,000.
The last tenth of the members waited for others, on machines that were no slower. That fits [the hottest key's lambdas](convoys.md), which were not traced again. One starved host made 221,000 of the earlier run's failures, so the lower share is no gain of the code.

| The loss of a zone | 0525987e | a5931572 | The limit; the aim |
|---|---|---|---|
| Half of the members had finished after, s | 28.6 | 24.6 | |
| 90% | 57.5 | 63.6 | |
| The last | 174 | **96** | About 7; 10 |
| Calls that failed in the 30 s | 15.1 million | **24.3 million** | |
| The share of those on other keys | 7% | **15%** | |
| Calls that failed when the zone came back | 5.8 million | 5.8 million | |
| Claims for each orphan | 0.54 | 0.18 | About 1 at most |

Until 90% had finished, the members' machines computed for 44% of the time, spent 23% in the kernel and the network, and lost 10% to other tenants. The 24% that was idle includes the lost zone's half minute.
Engines took 112 cores, and compilers 97. The last tenth waited twice as long for a core as the median member, on machines that lost twice as much to others.

**Sending the players 11 s sooner gained the median member only 4 s,** and failed more calls. So the survivors' CPU sets the time, and the lab's delay had hidden some of the harm.
Taking no keys while writes wait in line was to stay only if the claims stayed low. They fell to a third, so it stays, though the run shows no shorter recovery from it.

### A killed zone at 400 members, on the final code

Two runs, each on 87 other machines, with the earlier command. The second had one later commit, which changes only the checks of migrations. It was made because the first was so much worse than 3eec59f9's.
Neither had a violation in its 83 million operations, with up to 11 ms allowed for the clocks, and no lease ended falsely. The lab's players come about a second sooner than they did for 3eec59f9.

| | 3eec59f9 | Seed 7404 | Seed 7405 | The aim |
|---|---|---|---|---|
| What other tenants took of the members' machines while steady | 5% of the median | 18% | 10% | |
| A typical steady read; the slowest 1%, ms | 0.16; 17 | 0.30; 38 | 0.17; 25 | |
| A typical steady write; the slowest 1%, ms | 7.8; 63 | 12.5; 103 | 10.5; 142 | |
| Steady calls that failed, of 9 million | 1 | 26 | 3 | |
| Members' cores while steady | 51 | 65 | 55 | The floor took 30 |
| Half of the members had finished after, s | 5.7 | 8.3 | **5.2** | The limit is about 3.5 |
| 90% | 7.1 | 12.6 | **5.4** | 5 |
| The last | 12.9 | **33.8** | **6.1** | 7 |
| Calls that failed in the 30 s | 133,000 | **658,000** | **86,000** | 150,000 |
| Of those on other keys | 0.20% | 1.7% | 0.12% | 0.1% |
| Calls that failed when the zone's members came back | 30,000 | 88,000 | 27,000 | |

The limit is the 4.5 s that was counted for a lease of 3 s, less the second by which the lease is now shorter.

| Until 90% had finished | Computing | Kernel and network | Taken by other tenants | Idle | Compilers; engines, in cores |
|---|---|---|---|---|---|
| Seed 7404 | 53% | 24% | 11% | 13% | 39; 34 |
| Seed 7405 | 54% | 22% | 8% | 15% | 44; 36 |

In the first run the last tenth of the members were on machines that lost 26% to other tenants, against 10% for the median member, and they had no more work. The second run had no long tail.
The first run's hosts were also out of step, and its median host failed 10,000 calls. So a few slow machines do not explain all of the difference, and the rest was not traced.
**The same code meets two targets on one set of machines, and misses them by four times on another.** Two runs cannot say which is usual.
