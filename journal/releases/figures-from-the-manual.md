# The figures that the manual gave before 0.12.0's were measured

The manual had gathered figures of many releases, on two pages and at the ends of a dozen others. It now gives each figure once, in [Performance](../../docs/performance.md).
This entry keeps the earlier text as it stood, since some of those runs are recorded nowhere else. Each part says which code it is of, where that was known.

## Performance

Unless a section says otherwise, a figure is of 0.9.0 (dec45edc, before its last fixes) as shipped: default settings, stock JVMs, and no key owned at the start. For 400 and 1,000 members, see large fleets.

Members, servers and load share one 32-core AMD EPYC virtual machine, on OpenJDK 17. There are 2 shards of 3 replicas, and every write is synced on a majority.
The two sides of a comparison ran in turn, and a cell gives the range of the runs. The checker found no violation. Times are in milliseconds.

The warm-ups are short and a step lasts 6 to 15 s, so these are not sustained rates. A sweep's keys and JVMs get warmer with each step.
Figures of 0.9.1 are of da379808, before its last fixes, in turn with the released 0.9.0. The journal has [each of those runs](../releases/figures-0.9.1.md), and [the others, with earlier releases](../speed/baseline.md).

### Sixteen busy members

    ./leasehold lab sweep tidewater --members 16 --keys 2000000 --rate 250000 --seconds 10 --rates 250000,500000,750000,1500000,2000000
    ./leasehold lab sweep tidewater --members 16 --keys 2000000 --rate 150000 --seconds 10 --rates 150000,200000,250000,350000 --backend postgres

These are two runs of each. PostgreSQL has no replica.

| | Calls a second | Median read | Read p99 | Median write | Write p99 | Cores |
|---|---|---|---|---|---|---|
| Leasehold | 250,000 | 0.23 to 0.30 | 2.0 to 5.0 | 2.6 to 3.8 | 6.1 to 12 | 17 to 21 |
| | 500,000 | 0.22 to 0.24 | 2.9 to 7.8 | 3.0 to 4.5 | 8.8 to 31 | 24 to 25 |
| | 750,000 | 0.20 to 0.22 | 2.0 to 2.4 | 3.1 to 3.2 | 9.2 to 11 | 24 |
| | 1,500,000 | 0.26 to 0.27 | 6.9 to 9.7 | 4.9 to 5.2 | 28 to 42 | 26 |
| | 2,000,000 | 0.31 to 0.32 | 27 to 64 | 6.7 to 8.8 | 92 to 232 | 26 to 27 |
| PostgreSQL | 150,000 | 0.59 to 0.60 | 1.2 to 1.3 | 1.5 | 3.1 to 3.3 | 17 |
| | 200,000 | 0.63 | 1.5 to 1.6 | 1.6 to 1.7 | 4.1 | 18 |
| | 250,000 | 0.69 to 0.72 | 1.9 to 2.1 | 1.9 to 2.0 | 6.2 to 7.2 | 20 |
| | 350,000 | 1.2 | 5.5 to 5.7 | 3.5 to 3.8 | 0.3 to 0.4% of calls failed | 23 to 24 |

No other call failed. In a third run the host withheld much of the CPU, and PostgreSQL failed calls at every rate. Leasehold had no third run.
A member's engine is one thread. Once it is over half busy it polls for messages, and so keeps a whole core.

This doubles the rate after a short warm-up, and has two steps at 1,000,000 a second:

    ./leasehold lab sweep tidewater --members 16 --keys 2000000 --rate 500000 --warm-up 15 --seconds 10 --rates 1000000,1000001

| Second step | Median read | Read p99 | Median write | Write p99 | Cores |
|---|---|---|---|---|---|
| 0.9.1, three runs | 0.23 | 2.8 to 5.7 | 3.5 to 4.1 | 12 to 21 | 25 |
| 0.9.0, two runs | 0.22 to 0.24 | 2.7 to 69 | 3.4 to 6.9 | 11 to 164 | 25 to 26 |

No call failed in that step. **In the first, one run of each failed calls:** 8% with 0.9.1, and 11% with 0.9.0. In the other runs its write p99 was 88 to 105 with 0.9.1, and 48 with 0.9.0.
One more run of 0.9.0 failed 15% and 19% in the two steps. The machine's clock jumped, so it could not be checked.

### Other workloads

In `trades` half of the writes are transfers. In `hotbank`, all calls are transfers into one key. Each has four steps at one rate, to show the JVMs warming.

    ./leasehold lab sweep trades --members 16 --keys 200000 --rate 175000 --warm-up 15 --seconds 8 --rates 175000,175001,175002,175003
    ./leasehold lab sweep hotbank --members 16 --keys 200000 --rate 40000 --warm-up 12 --seconds 6 --rates 40000,40001,40002,40003

| | Step | Release | Median write | Write p99 | Cores |
|---|---|---|---|---|---|
| `trades`, 175,000 a second | First | 0.9.1 | 2.7 to 2.9 | 7.2 to 8.4 | 14.8 to 15.9 |
| | | 0.9.0 | 2.7 to 2.8 | 6.9 to 7.7 | 14.2 to 15.1 |
| | Last | 0.9.1 | 2.6 | 5.5 to 6.0 | 12.7 to 13.0 |
| | | 0.9.0 | 2.6 | 5.6 | 12.6 |
| `hotbank`, 40,000 a second | First | 0.9.0 | 7.2 to 7.8 | 16 to 18 | 8.8 to 9.0 |
| | | 0.7.2 | 6.4 to 6.5 | 16 to 20 | 8.0 to 8.2 |
| | Last | 0.9.0 | 4.5 to 5.0 | 11 to 12 | 6.1 to 6.5 |
| | | 0.7.2 | 4.1 to 4.7 | 11 to 12 | 6.1 to 6.5 |

These are two runs of 0.9.0 and three of the other release, in which no call failed. In each workload the newer release is a little slower, most of all while its JVMs are new.
**One more run of 0.9.0 was far worse in each.** `trades` failed 543,000 calls, and could not be checked, because the machine's clock jumped.
`hotbank` failed at least 66,000, with medians over a second, while the host withheld a quarter of the CPU, and a time limit stopped its check. The other releases did not run under those conditions.

In `market` every call is a transfer, and one account is in over half of them. These are three runs of each, and no call failed. In earlier runs, 0.7.2 failed 13 to 22% of its calls at 5,000 a second.

    ./leasehold lab sweep market --members 16 --keys 100000 --rate 1000 --warm-up 8 --seconds 6 --rates 1000,5000,20000,40000

| Calls a second | Release | Median write | Write p99 | Cores |
|---|---|---|---|---|
| 1,000 | 0.9.1 | 3.6 to 4.6 | 12 to 13 | 4.4 to 5.4 |
| | 0.9.0 | 3.8 to 4.4 | 12 to 14 | 4.4 to 5.1 |
| 5,000 | 0.9.1 | 6.1 to 6.8 | 15 to 18 | 7.1 to 7.9 |
| | 0.9.0 | 6.0 to 6.5 | 18 to 19 | 7.6 to 8.3 |
| 20,000 | 0.9.1 | 6.1 to 6.9 | 19 to 36 | 9.4 to 11 |
| | 0.9.0 | 6.5 to 7.5 | 16 to 42 | 10 to 12 |
| 40,000, the highest tried | 0.9.1 | 6.9 to 7.6 | 19 to 50 | 8.8 to 9.4 |
| | 0.9.0 | 6.5 to 7.9 | 17 to 68 | 8.4 to 10 |

### Against the first version

    ./leasehold lab run tidewater --tuned --members 16 --keys 2000000 --rate RATE --warm-up 30 --seconds 15

These are not as shipped: the lab of the first version (6efbdbb) runs only what is now `--tuned`. It took turns with 0.9.0 (86b53978), three times.

| Calls a second | Version | Median read | Read p99 | Median write | Write p99 | Cores | Runs that a server's death ended |
|---|---|---|---|---|---|---|---|
| 500,000 | 0.9.0 | 0.19 to 0.22 | 1.3 to 3.5 | 2.3 to 3.5 | 6.8 to 16 | 19 to 21 | None |
| | First | 0.19 to 0.21 | 2.2 to 4.0 | 3.8 to 5.5 | 9.8 to 16 | 21 to 23 | One |
| 2,000,000 | 0.9.0 | 0.29 to 0.31 | 9.9 to 22 | 6.7 to 9.0 | 52 to 94 | 26 | None |
| | First | | | | | | All three |

Those servers ran out of memory, and their runs were not checked. In the others no measured call failed, though 6,830 did in one warm-up to 2,000,000.

### The fleet shape

Each of 128 members makes 750 calls a second, so hardly any message shares a batch or a wake-up.

    ./leasehold lab sweep tidewater --members 128 --keys 640000 --rate 96000 --cold --warm-up 120 --rates 96000

This was not run with the tables above; the journal has [the figures of 0.5.0](../speed/baseline.md#the-fleet-shape).
The command first offers the full rate to 128 new JVMs, whose compilers fill the machine, and many calls fail.
So when a whole fleet starts on busy machines, let its players in gradually.

### One part alone

The figures for PostgreSQL as the store, the bundled store, the coordinator and JSON values are on their own pages.
`./leasehold lab read` times a read at the owner, and `./leasehold lab calls` each call of the API.

### HTTP

`testing/http-load/run` gives one member 4 cores of a 32-core AMD EPYC virtual machine, and calls its HTTP server with wrk over loopback, without TLS. The member has 100,000 values of 500 bytes, a few of which are far busier than the rest.
Each connection sends its next request when the last is answered. These are two runs, and no request failed.

| Call | p99 in Java, one at a time | p99 over HTTP, one at a time | A second, with 64 connections | Their p99 |
|---|---|---|---|---|
| Read a key that the member owns | 0.01 ms | 0.25 to 0.33 ms | 66,000 to 82,000 | 3.0 to 3.4 ms |
| Read another member's key | 0.75 to 0.92 ms | 0.74 to 0.84 ms | 51,000 to 63,000 | 6.8 to 7.9 ms |
| Run a command on an owned key | 2.2 to 2.6 ms | 3.2 to 3.3 ms | 15,000 to 17,000 | 7.6 to 8.5 ms |

In a third run the host was short of CPU. The three rates were then 47,000, 28,000 and 6,800, and the p99 of a single read of an owned key was 1.7 ms.

## Large fleets

Except for those on one machine, these runs are as shipped, with `lab host` and `lab merge`, on JDK 17 and virtual machines. They use TLS unless a section says otherwise.

The network was tunnelled, and the tunnels used the machines' own cores. A round trip took about 3 ms when idle. Under load its median was 1 to 6 ms, and its p99 7 to 25 ms.
A forwarded write is three round trips. The machines' speeds can differ by three times, and change from run to run. Times are in milliseconds unless they have a unit.

### 400 members and a lost zone

This is one run of a build before 0.12.0 (fa70a790), on 87 machines of 4 cores in three zones: 66 for members, 18 for 12 shards of three replicas, and 3 for the coordinator. Other tenants took 17% of the members' machines.
The zone was killed after five minutes at the full rate, and all its 665,000 keys were then asked for at once.

    ./leasehold lab host tidewater --members 400 --keys 2000000 --rate 300000 --warm-up 240 --ramp 45 --faults kill-zone ...

| | Leasehold | The floor, on the same machines |
|---|---|---|
| A typical steady read; the slowest 1% | 0.26; 62 | 0.25; 46 |
| A typical steady write; the slowest 1% | 12; 170 | 9.9; 116 |
| Steady calls that failed, in a million | 4 | 0 |
| The lost keys were writable at half of the survivors; at 90%; at all | 7.2 s; 11 s; 21 s | |
| Calls that failed meanwhile; of those, on other keys | 362,000; 20,000 | |
| Calls that failed when the zone's members came back | 127,000 | |

A fleet that had run for only a minute took longer: 13 s at 90% of the survivors, and 43 s at the last. No answer was wrong, and no lease ended falsely. [The journal](../speed/where-time-goes.md) says where the time went.

### 1,000 members and 2 million calls a second

This is one run, of an early build of 0.9.1, on 114 machines of 8 cores in three zones. Members had 75, the coordinator with 3 directory partitions and 8 GiB of heap had 3, and 36 shards of three replicas had 36.
No delay was added between the zones. Other tenants took over half of some machines' cores.

    ./leasehold lab host tidewater --members 1000 --keys 20000000 --rate 2000000 --warm-up 130 --ramp 60 --faults kill-zone ...

| | |
|---|---|
| Calls that failed while the rate rose, and in the 70 s after | 524,000 and 276,000 |
| The next 72 s: calls that failed | 151,000, or 0.1% |
| The median second's read and write p99 | 61 and 1,417 |
| A zone's servers and 333 members killed: their 6.7 million keys, all asked for at once, were writable after | 57 s |
| Calls that failed in the minute after that kill, on all keys | 27 million, most of them in 15 s |
| Leases lost falsely | 10 |
| Violations in 607 million operations, with 13 ms allowed for the clocks | 0 |

The network is near its limit at that rate. On another such set of machines the floor failed 1.4% of its calls, and 0.9.0 failed 0.7%, both with `--tuned`. Their median writes took 22 and 38.

### 400 members on separate machines

Members ran on 25 machines of 8 cores, the coordinator with 4 directory partitions on 3 more, and 12 shards of three replicas on 12 of 4 cores.

    ./leasehold lab host tidewater --members 400 --keys 2000000 --rate 300000 --warm-up 75 --steady 25 --seconds 180 \
        --faults kill-owner,kill-owner,kill-all --victims 1,40,1 ...

That is run 1. Run 2 had other machines and a later build. It left out `kill-all`, and doubled and halved its shards, so its 40 owners died while 24 shards became 12.
Run 3 repeated run 1 on the same machines, with native TLS in every process. The checker found no violation in their 62, 103 and 55 million operations,
with 7 to 12 ms allowed for the measured error of the clocks.

| | Run 1 | Run 2 | Run 3, not as shipped |
|---|---|---|---|
| Calls that failed while the rate rose over 50 s, and in the 25 s after | 322,000 | 151,000 | 14 |
| The next 25 s: errors | 0 | 0 | 0 |
| Read, write p99 | 51, 163 | 19, 65 | 20, 66 |
| One owner killed: errors | 0 | 3 | 0 |
| Its 5,000 keys all writable after | 3.1 s | 3.1 s | 2.9 s |
| Longest read meanwhile | 356 | 245 | 782 |
| 40 owners killed at once: their 200,000 keys all writable after | 4.0 s | 3.9 s | 5.6 s |
| Errors until then | 770 | 14,500 | 3,900 |
| Longest read meanwhile | 1,256 | 1,302 | 2,394 |
| Other keys' read p99 in the worst second | 434 | 330 | 659 |
| Errors when 40 new members then took their full rate | 26,000 | 26,000 | 12,000 |

The members were still compiling in those 25 s. In run 2's last two minutes, from four minutes into the load, the median second had a read and write p99 of **12 and 33 ms**, and no call failed.

When 40 owners are killed, the lab reads and writes all of their keys within a second. That fills the members' machines, while the servers have time to spare.
Most errors are writes that reached their 3 s deadline just before the leases ended.

#### Every process killed

Every server and member was killed in the same second, and started again 3 s later. Each machine's members got their full rate as soon as they had joined.

| Seconds after the kill | Run 1 | Run 3, with native TLS |
|---|---|---|
| The coordinator has a leader | 8 | 10 |
| The last members have joined | 23 | 22 |
| Every shard has a leader | 40 | 26 |
| Half of the calls succeed | 31 | 28 |
| 90% succeed | 69 | 41 |
| 99% succeed | about 91 | 59 |
| Calls that failed | 4.8 million | 3.3 million |
| Leases lost falsely | 23 | 2 |

The members' machines were full, mostly with compiling and with TLS handshakes. So let users in slowly.

#### Shards doubled and halved

Run 2 added 12 shards on 12 more machines, whose servers were already running, in 121 s, and removed them in 61 s. The warm-up and the faults hide what that cost its calls.
So these figures are from a run of 0.5.0 with nothing else going on, whose moves were slower:

| | Took | Errors | Read, write p99 | Longest read, write |
|---|---|---|---|---|
| From 12 shards to 24 | 203 s | 0 | 15, 53 | 521, 1,076 |
| Back to 12 | 93 s | 0 | 14, 44 | 172, 457 |
| The two minutes afterwards | | 0 | 13, 39 | 160, 245 |

The long waits come when a new shard gets its first keys, and every member connects to it. Start new servers some time before `add-shard`: in a run where they started with it, one call failed.

#### In plaintext

Three runs of a build before 0.5.0 (adf2f6a) had the same layout, on other machines. They offered the full rate to new members and new servers,
killed one owner after 90 s, and then restarted every member, 25 at a time, every 7 s.

    ./leasehold lab host tidewater --members 400 --keys 2000000 --rate 300000 --cold --steady 90 \
        --faults kill-owner,rolling-restart ...

| | The three runs |
|---|---|
| From cold | 21,000 to 284,000 calls failed, none after 11 to 18 s |
| Seconds 60 to 90, the median second | Read p99 7 to 12, write p99 22 to 44 |
| One owner killed | No error. Its keys were writable after 2.7 to 2.9 s, and the longest read took 171 to 242 |
| Rolling restart | No error. Read p99 35 to 38, write p99 79 to 90; the longest read took 861 to 1,277, the longest write 1,568 to 1,922 |

No member lost its lease falsely, and there was no violation in any run's 74 million operations.

### Power loss

    ./leasehold lab host trades --members 32 --keys 1800000 --rate 50000 --warm-up 20 --seconds 170 ...

Four shards ran on 6 machines of 4 cores, and the coordinator on 3 more. A power cut dropped a machine's unsynced writes, and its servers were started again about 4 s later.
Three runs had two cuts each, of all 6 machines of the store, and once of the coordinator's too. Two of them took snapshots more often than 0.6.0 does, which made little difference. At the end every key was read back from the store.

Calls failed for **23 to 40 s** after each cut. No write was lost and no transfer half applied in 32 million operations, and the members went on by themselves.
A server takes 4 to 7 s to start. The rest is the replay of its log since the last snapshot, which took 5 to 23 s, and the slowest shard ends the outage.

With 0.5.0, cutting one machine of the store failed no call, or 51 with `--values scrambled`.

### Many members on one machine

These runs of 0.9.0 (e9b740b7) are in plaintext and with `--tuned`, with members and servers on one virtual machine of 32 cores and 128 GiB. With 1,000 members the servers have CPU weight.
Each ran three times, and a cell gives the range.

    ./leasehold lab run tidewater --tuned --members 400 --keys 2000000 --rate 20000 --seconds 40 --faults mixed --seed 9201
    ./leasehold lab run tidewater --tuned --server-weight --members 1000 --keys 1000000 --rate 40000 --seconds 40 --faults mixed --seed 9201

| | 400 members | 1,000 members |
|---|---|---|
| Violations, keys that did not serve again, and leases lost falsely | 0 | 0 |
| Seconds until the faults were over | 92 to 96 | 96 to 103 |
| Calls that failed | 21,000 to 30,000, of about 1.9 million | 62,000 to 78,000, of about 4 million |
| They all fell within | 11 to 14 s | 19 to 22 s |
| The median second's read p99 | 2.5 to 2.7 | 35 to 49 |
| Its write p99 | 11 to 12 | 61 to 90 |
| Cores | 15 to 16 | 25 to 26 |
| Resident memory | 43 GiB | 85 GiB |

This seed kills a whole shard early on, and a run this short draws only some of the other faults.
0.7.2 ran the first command in turn with these, and finished none of its three runs. Over a quarter of its calls were still failing when the lab gave up on 51 to 3,355 keys that took no write.

### Sizing

- Give a member that makes 750 calls a second a seventh of a core once it is warm, and a fifth in its first minutes. While its JVM is new, half a core was too little with TLS.
- Give a large fleet about one directory partition for each coordinator. More mean more packets: with 12 on three coordinators, the start of 1,000 members filled their network links and cost elections.
- Shards and directory partitions can be added while serving.
- One key is served by one thread of its owner. The hottest key of `tidewater` gets 1.35% of all calls.
- The guide says what a member does when it is offered too much.

The figures for 400 members on separate machines, and for power loss, are of 0.6.0 or earlier. None was taken through gateways or beside PostgreSQL.

## One part alone, from other pages

### The JSON codec

A *plain* record has no type parameters, annotations (except `@Retired` and `@Reinterpreted`) or extra getters, and holds only numbers of primitive types, booleans, strings, enums, `UUID`, `Instant`, `byte[]`,
`List`, `Set`, `Map` and plain records. It does without Jackson's mapper, which takes half a second to start.

Microseconds for a list of 16 or 30,000 small objects, from `./leasehold lab codec` on JDK 17 and a busy virtual machine. Runs differ by up to a factor of two.

| | Record, 500 B | Bean, 500 B | Record, 1 MB | Bean, 1 MB |
|---|---|---|---|---|
| A checked change of one field at the owner | 1.3 | 7.4 | 2,100 | 16,000 |
| A checked value that is all new, as in a `put` | 2.7 | 5.0 | 3,900 | 9,900 |
| A read away from the owner | 2.0 | 2.1 | 3,700 | 3,500 |

`./leasehold lab calls` times whole calls. With servers and members on 8 cores, a `put` at the owner takes 0.8 ms for 512 B and 4.4 ms for 1 MB, and a `get` elsewhere 0.16 and 3.1 ms.

### Import and export

| 2 million lines of 550 B | Time | Measured on |
|---|---|---|
| Import into one shard of three replicas | 43 to 47 s in three runs | 21 virtual cores of a busy machine, for the command and all six servers |
| Export from such a shard | 14 to 18 s in five runs | 6 such cores |
| Export from two shards | 6 s, one run | 8 virtual cores, for the command and all nine servers |
| Import into PostgreSQL 18 with no standby, through two gateways | 43 s, one run | 32 virtual cores |
| Export from that database | About 45 s, from three runs that were stopped at 22 s | The same |

### History

This command measures how much history slows writes under load:

    ./leasehold lab sweep tidewater --members 16 --keys 500000 --rate 500000 --warm-up 14 --seconds 6 --rates 750000,1600000,2000000,2500000,3000000 --history

The table shows how long writes took in a release before 0.12.0, on one machine with 32 cores of AMD EPYC. Three runs with history alternated with three runs without it.

| Calls a second | Median without history | Median with it | p99 without history | p99 with it |
|---|---|---|---|---|
| 750,000 | 2.8 to 7.3 ms | 3.4 to 3.6 ms | 9 to 43 ms | 11 to 14 ms |
| 1,600,000 | 4.2 to 4.6 ms | 6.0 to 6.7 ms | 17 to 24 ms | 24 to 43 ms |
| 2,000,000 | 5.0 to 6.5 ms | 17 to 21 ms | 21 to 40 ms | 115 to 137 ms |
| 2,500,000 | 7.2 to 9.5 ms | 26 to 34 ms | 33 to 106 ms | 212 to 942 ms, and calls failed in two runs |

### Feeds

These commands measure how soon a change reaches its handler, and how much a feed slows writes:

    ./leasehold cluster up &
    LEASEHOLD_JAVA_OPTS=-Dkeys=200 ./leasehold run journal/programs/FeedLoad.java 100000 off consumed

The figures below are from a release before 0.12.0. Six servers, a writer and a consumer shared four virtual cores of a busy machine, and values had 512 bytes. Each range covers two or three runs of 6 s, after the JVMs had warmed up.

| Keys | Changes a second | From write to handler, median | The same, p99 | Writes' p99 | Without the feed |
|---|---|---|---|---|---|
| 200 | 100,000 | 164 to 178 ms | 258 to 282 ms | 149 to 321 ms | |
| 20,000 | 25,000 | 189 to 197 ms | 260 to 301 ms | 46 to 162 ms | Writes' p99 was 6 to 17 ms |
| 20,000 | 33,000 to 35,000, the most that those cores could write | 276 to 286 ms | 467 to 568 ms | 392 to 570 ms | They could write 44,000 to 54,000 a second |

### Timers

This command measures how late timers run, and how much they slow other calls:

    ./leasehold lab timers --waiting 0 --seconds 1 --timer-rate 10000 --together 400000 --load-seconds 4

The ranges below cover three runs of a release before 0.12.0. Two shards and four members shared one machine with 32 cores of AMD EPYC. Each timer had a key of its own, which no member owned. One of the runners also made 5,000 other calls a second.

| Timers due | When they ran | Other reads' p99 | Other writes' p99 |
|---|---|---|---|
| None | | 0.6 to 0.8 ms | 2.3 to 2.8 ms |
| 10,000 a second | 32 ms late at the median, and 55 to 58 ms at p99 | 1.7 to 2.3 ms | 6.5 to 7.3 ms |
| 400,000 at once | All within 8.3 s | 2.4 to 3.2 ms | 11 to 12 ms |

### TLS

Two nodes in one JVM over loopback, with nothing above the transport. One run each on JDK 17 and a 32-core AMD EPYC
virtual machine that was busy with other work, where runs differ by a third or more.

```sh
./leasehold lab transport
./leasehold lab transport --tls tls
```

| | Plaintext | TLS |
|---|---|---|
| 64 B round trips a second, 1,000 in flight | 2,450,000 | 1,900,000 |
| 512 B round trips a second, 1,000 in flight | 550,000 | 300,000 |
| CPU of both ends for one of those 512 B round trips | 1.8 µs | 3.4 µs |
| a lone 64 B round trip, median | 182 µs | 220 µs |
| 4 MiB messages a second, one in flight | 153 | 103 |

Those figures are of the JDK's TLS. A member connects to every owner that it calls, and keeps an idle connection for 3 minutes.

### Reads that stay local

    ./leasehold lab run roaming --members 16 --keys 2000000 --rate 500000

| Workload | Offered a second | Reads answered from the caller's heap |
|---|---|---|
| `tidewater` | 200,000 | 79% |
| `roaming` | 500,000 | 46% |
| `unsticky` | 225,000 | 5% |
| `catalogue`, its 100 shared keys | 600,000 | 99.8% |

These are single runs of release 0.4.0. `--policy never-move` and `--policy always-move` run the other policies;
[the journal](../ownership/forward-or-move.md) compares them.

### Reshaping

    ./leasehold lab run tidewater --members 4 --keys 200000 --rate 15000 --seconds 30 --warm-up 25 \
        --shards 1 --directories 1 --server-jvm=-Xmx1g --faults reshard

One run on 8 cores of a virtual machine, with a shared disk. It doubles and halves the shards, and then the partitions.

| | Errors | Read p99, longest | Write p99, longest |
|---|---|---|---|
| Before | 0 | 2.2, 46 ms | 40, 111 ms |
| During the four changes | 0 | 13, 135 ms | 41, 147 ms |

Moving 100,000 keys took 9 s to a new shard and 7 s back, and 2 to 5 s between partitions, each with the start of the command.
The new servers' JVMs start and compile on the same 8 cores.

### The coordinator

    ./leasehold lab coordinator --members N --keys N --directories N --shards 1 --idle-seconds 1

This starts three coordinator processes, and members that have no cache or store. The figures are single runs on new JVMs, with
all processes on the same 8 cores of a virtual machine and a shared disk.

| Members | Keys | Partitions | Grants/s | Look-ups/s | A tenth of the members killed, until all their keys are granted again |
|---|---|---|---|---|---|
| 16 | 10 million | 1 | 276,000 | 557,000 | 5.6 s for 625,000 keys |
| 16 | 10 million | 2 | 411,000 | 960,000 | 4.1 s for 625,000 keys |
| 400 | 2 million | 4 | 114,000 | 303,000 | 3.6 s for 200,000 keys |

A mass takeover is bound by the partitions' leaders, so give a fleet of 400 three or four. Many more cost packets.

With millions of keys, keep the coordinator on Shenandoah or ZGC, as the launchers do, since G1 pauses
while the table grows.

### A shard

One thread of its leader limits a shard, so add shards when that thread is nearly always busy. Add no more than that needs: a busy shard takes over a core
for its rounds of replication, however few commits they carry.

Request ids and history cost more than the write itself. With both on every write, a shard of three replicas on 8 cores takes about 100,000 writes a second, also while old records expire.
Each write then leaves about 86 B on each replica's disk, and 450 B are written for it if records are kept for 30 s ([the runs](../store/expiring-records.md#the-result)). This command offers that load, and checks the answers:

```sh
./leasehold lab shard --shards 1 --history-seconds 30 --receipt-seconds 30
```

Add `--store postgres` for the same load on PostgreSQL, or use `--ids 5` without history for lighter writes. Among `leasehold-server`'s tests, `ShardBench`
gives the CPU and allocation of each kind of request, without Raft or sockets. `HistoryBench FOLDER 20000000` gives the figures under History, on four virtual cores.

A read or a claim of a row that is only in RocksDB's files takes 10 to 25 µs on the leader.

`FeedBench FOLDER` and `TimerBench FOLDER` measure one replica without Raft, sockets or members. On four virtual cores ([the runs](../features/feeds-and-timers-in-the-shard.md)):

| | |
|---|---|
| 100,000 entries of 600 B a second | 4 µs each on the shard's thread, and read within 155 to 370 ms at p99 |
| A reader that catches up | 480,000 to 750,000 entries a second |
| 20,000 timers a second, while 10 million wait | 14 to 17 µs each on the shard's thread, and 61 ms late at p99 |
| A million timers that are due together | 10 to 14 s. The next poll can take 0.7 s. Followers step over the removed timers in the background, so a new leader's first poll need not |

### Zones

With six, a commit waits for two answers from other zones, where a leader of five with a neighbour in its zone waits for one.
On one machine, six took twice the servers' CPU of three, and [a write](../replication/six-replicas.md#what-six-cost-a-write) 2.0 ms in place of 1.7.

With 96 members and 18 servers on one busy machine of 32 cores, writes waited up to 1.9 s when a zone's servers were killed. When its members were killed too, their keys all took writes
after 6 to 7 s. Some calls failed while the zone's processes started again. [The journal](../replication/six-replicas.md#a-zone-among-96-members) has the commands.

### PostgreSQL's checkpoints

All commits wait while PostgreSQL makes a new file for its log. Set `min_wal_size` to the log that is written between two checkpoints,
on the standby too, so that it keeps and reuses its files. A commit that changes a few bytes of a 512 B value takes about 320 B.

When a checkpoint begins, PostgreSQL logs each page whole at its next change, which can soon add up to the whole table. With 2 million keys of 512 B, a commit's p99 rose
for a few seconds to 9 ms at 15,000 commits a second, and to 150 ms at 50,000. So keep checkpoints rare, with a `checkpoint_timeout` of 15 minutes or more and a `max_wal_size` that lasts as long.

### The longest calls in a fault

These are the times by design. The longest calls that were measured are longer, in one run with the servers and 4 members on 8 cores, at 8,000 calls a second of the lab's `tidewater`. That run had a lease of 3 s, so expect the two rows on owners to be a second shorter:

| Fault | Longest read | Longest write |
|---|---|---|
| None | 38 ms or less | 38 ms or less |
| A member closes | 0.2 s | 0.2 s |
| An owner is killed or frozen | 0.2 s | All its keys were writable after 3.2 s |
| An owner is cut off | A read timed out, perhaps that member's own | After 3.3 s |
| A group's leader is killed | 1.2 s | 1.4 s |
| A shard and a partition are added and removed | 0.4 s | 1.3 s |

[The journal](../releases/independent-check.md#availability-on-cbcf3ec) has that run's errors, and Large fleets a killed owner among 400.
