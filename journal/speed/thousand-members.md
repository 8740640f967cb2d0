# 1,000 members, 20 million keys and 2 million calls a second

## The question, written before the run

Does the fleet carry that load of `tidewater` with TLS in three zones, and what gives way first: members' CPU, the shards, the directory, or the owner of the hottest key, which gets 27,000 calls a second?
And is every key that is asked for writable within 10 s of a zone's loss?

One machine cannot answer. On 32 cores 1,000 members carry 40,000 calls a second, a fiftieth of the rate, and their heaps do not hold the keys.

The size comes from the run of 0.7.2 at half the rate in plaintext, in which the members used 129 cores and the store's 96 were 90% busy. Twice that, with TLS, must fit in two of the three zones:
75 machines of 8 cores for members, 36 for the store and 3 for the coordinator. The split check has only run on one machine, so nine machines of 2 cores try the scripts first.

## The first answers, with 0.9.0

There were 36 shards of three replicas, one in each zone, and 8 GiB of heap for each coordinator. The network was tunnelled through one thread on each machine, which was full at about 35,000 packets sent a second.
Other tenants took up to 4 of a machine's 8 cores. Each run is single.

| Run | Outcome |
|---|---|
| As shipped | It never began. The lab's hosts meet through a write that was not retried, and on 30 of 75 it timed out while the new JVMs shook hands |
| As shipped, with that mended; 12 directory partitions | **A collapse 10 s into the ramp, at about 300,000 calls a second, that never ended.** Over 80% of writes failed. Reads went on from the store, at the full 1.7 million a second |
| `--tuned`, so keys are placed beforehand; 3 partitions | 1,986,000 calls a second were answered, and 0.7% failed, two thirds of them on three hosts that had lost about half of their cores. The median write took 38 ms. No lease was lost, and 200 million operations had no violation |
| The floor, tuned, in plaintext, on the same machines | 1,972,000 a second, and 1.4% failed. The median write took 22 ms |

So this network cannot show a p99 of 10 and 25 ms at that rate: the floor, which has no leases, epochs or TLS, fails more calls than we do. Members used 259 cores, and the floor's 100.
The split check took 12 s to exchange and read back, and under a minute in all.

### What gave way: the coordinators' links

None of the four that the question names. Every first touch sends the directory a small request: a `Look` for a write, an `Acquire` behind a read, a `Guess` if the store is slow. A member at 200 calls a second with 12 partitions puts each in a packet of its own.
The three coordinators went from 4,000 packets a second each to 35,000 within 10 s, with 5,000 to 9,000 retransmissions, while their twelve directory threads used one core between them. No server saw a queue, so no answer reported one, and no window narrowed.

Raft's packets were dropped with the rest. The lease group was in its 23rd term after three minutes, and every lease had been lost. Silent links were dialled again, at 400 to 1,200 TLS handshakes a second on each coordinator.
A member's heap then held 1,900 keys being taken and 4,000 waiting requests, and about 400 owned keys of its 20,000. Since no key stayed owned, every write went on asking the directory, and the load never fell.

The tuned run's loading shows that bytes and cores were no limit. It placed 20 million keys in 65 s, with 10,000 packets a second on each coordinator, since each member asks for 64 keys at once.

Two changes follow from this:

- **`Convoy`.** A member times one request at a time to each replica of the directory. While those take 80 ms or more, its requests leave together, with a gap that doubles up to 320 ms. The round trip is a fact that covers the network's queue, which no server can report.
- **A dial is not out of reach while its handshake waits for its own end.** A new member with 36 shards queues its handshakes for seconds. It took that for a cut link, and dialled each leader again through a follower.

### Four violations that were none

The collapsed run's check, of 645 million operations, reported four stale reads, which missed by 0.8 to 1.6 ms beyond the 2.7 ms allowed for the clocks. All were in the last minute of the load.
The lab measures each host's clock before the load and after it, and these hosts had given up before the second measurement. The next run, on the same machines, measured them again:

| Host | Its call | Behind host 0 before the load | 552 s later |
|---|---|---|---|
| 58, 45, 63, 72 | The one that seemed to end first | 11.5, 5.0, 7.3, 22.1 ms | 32.2, 26.5, 27.6, 43.9 ms |
| 60, 7 | The read | -0.9, 0.0 ms | -0.8, -2.1 ms |

The first four lost 38 µs a second, so by then their calls were recorded about 10 ms too early, and each pair really overlapped. `lab merge` now says so when a host has not finished.

## The second question, written before the run

With those two changes and the paced probes, does the fleet get through the ramp as shipped, and then through the loss of a zone? And if so, is it those, or the three partitions in place of twelve?
The collapse needs a thousand senders and a link with a limit on packets, which one machine's loopback lacks. The cold JVMs filled their 75 machines, so the size stays.

## The second answers

These ran one after another on one new set of machines, as shipped. "New" is 0.9.0 with those two changes and the first three commits of the work on [the cold fleet](../overload/cold-fleet-traced.md). The first row is the earlier run, on other machines.

| Build | Partitions | Calls that failed in the ramp's first 55 s | Writes answered a second, at its end | Coordinators |
|---|---|---|---|---|
| 0.9.0 | 12 | 11.7% | 52,000 of about 255,000 | No leader, and every lease lost |
| New | 12 | 2.1% | 210,000 | Elections up to the 10th term, and links still nearly full |
| 0.9.0 | 3 | **0.34%** | 243,000 | No election. The tunnel's thread was 91% busy |
| New | 3 | 1.0% | 244,000 | No election. That thread was about 60% busy |

**So the number of partitions mattered more than the changes did.** Twelve was our guess, made to give the directory threads. But a member's packets grow with the partitions, and three threads were enough.
With three, 0.9.0 failed a third as many calls as the new build. These are single runs on machines whose stolen CPU varied, but the gaps do add up to 320 ms to a first write, so the cost may be real.
We keep `Convoy`, since it turns an outage with no end into a slow start. It was not measured apart from the other changes. The two middle runs were stopped after the ramp, and not checked.

The last row went on, for 130 s of warm-up, 72 steady seconds and the loss of a zone. [The manual](../releases/figures-from-the-manual.md#1000-members-and-2-million-calls-a-second) has its figures.

### What limits it

- **Steady calls.** In the earlier runs' logs, the keys that were named most often in timeouts were the hottest, in their order. The hottest key's 27,000 calls a second come on top of the 22,000 packets that its machine already sends. Other tenants also took up to 5 of a shard's machine's 8 cores. Neither was isolated.
- **The zone's loss.** The lab asks for all 6.7 million orphaned keys within a second, on top of the load. Each needs a read, a grant, a claim and a write. The tuned run placed 310,000 keys a second with nothing else to do, so the floor on these machines is over 20 s, and 10 s would take more than twice the directory.
  One of the two coordinators that were left had up to 2.0 cores of directory threads busy. The survivors' machines were full: 2.2 cores compiling, 1.6 collecting and up to 1.0 shaking hands, against 0.9 to 1.1 for fourteen engines.
  Other keys' calls failed too, since the orphans' calls take the same `maxInFlight`.

Left to try: six coordinators with six partitions; a run in which only the orphans that the load touches are asked for (`--reconnecting`); one connection from a member to each coordinator for all of its partitions; and gaps that begin only when a round trip is slow and the server reports no queue.
