# A large fleet paces its packets

## The problem

1,000 members on machines of 4 cores, with 36 shards, failed 1 to 3% of `tidewater`'s calls from 700,000 a second on, and 0.4% at 2 million. The floor failed none.
Later in that run a profiler stalled the three coordinators, and 690 members lost their leases.

## What the run's samples and logs show

| Suspect | What was found |
|---|---|
| The directory, whose machines were 80% full | Not the cause. Of the failures that twelve members logged before the stall, 2 name the coordinator, 177 the store, and 119 only say "overloaded" |
| **The shards' machines** | A leader took about three of its machine's four cores, mostly for packets, and a follower under one. Three machines held two shards. Their leads were often handed over, at times to the machine that had the other. In one such spell the median round trips of two machines were 126 and 1,742 ms, with 1,750 retransmissions a second. One shard of 36 is 2.8% of the store's calls |
| Members that were short of CPU | At 2 million a second, 24% of the failures were on one host that had lost half of its cores |
| Links that churn, at 13 dials a second for each host | The mesh was still forming. That is 2.2 for each member, or 400 of its 500 in three minutes. `Link.close` was seen only in a profile that included the zone's loss |
| The hottest key's owner, at 1.00 core | That was one sample of 5 s, between others of 0.16. The busiest engines averaged 0.30. We wrongly cleared that key on this ground: [its lambdas fail](#the-second-run) |
| `Segment.compact`, at 39% of a directory thread | Three quarters of it was the sweep after the lost leases |
| `LeaseRole.layout`, at 37% of the lease group's thread | Each `AskMap` rebuilt the layout. Members send one whenever a shard or a partition has been silent for 200 ms |

A member sends each shard about 20 requests a second, so each has a packet of its own. Nothing slowed them down when a leader's link was full, because the leader cannot see that queue, and so reported none.
Worse, each read that took 100 ms also sent the directory a `Guess`, which we take for part of what filled the coordinators' machines.

We had also guessed that every first touch waits for the directory. By the code, few do:

| A call on a key with no hint | It waits for | Behind it, if the key is taken |
|---|---|---|
| A read | One read of the store | A grant, in a packet that 260 ms of them share, and a claim |
| A write, if the row says that the key is free | A read and a commit | The same |
| A write to a key that has no row, or whose row is 100 ms late | Those and a `Look`, side by side with the read | The same |
| A read of another member's key | One read of the store, which also leaves a hint | Nothing |
| A write to another member's key | A read or a `Look`, and then the forward | Nothing |

## Shards: convoys

`Convoy` had held back only requests to the directory, by their whole round trip. It now serves shards too, and goes by the part of a round trip that neither the answer nor the member's own queue explains.
The gap is three times what that part exceeds the quickest one by, less 15 ms. It shrinks over 2 s. The quickest counts for at most 100 ms: with 40, a member that was 70 ms away was paced with no queue. A read's wait for its convoy counts as a known queue, so it sends no `Guess`.

The longest gap grows with the fleet, by 0.25 ms for each member, so that a fleet of any size can be held to 4,000 packets a second for each replica. A fleet of under 40 is not paced.

The simulation's `NarrowLink` passes a fixed number of packets a second. [FullLink.java](../programs/FullLink.java) has 1,000 members send one shard 20 requests a second each, which is 45,000 packets with the answers. Each row is one seed, for 8 s.

| A link of 28,000 packets a second | Writes that failed | Reads, p50 / p99 | Writes, p50 / p99 | The coordinators' packets a second |
|---|---|---|---|---|
| Before | 42%, and the queue was still growing | 1,920 / 2,560 ms | 2,104 / 2,981 ms | 28,000 |
| Convoys alone, with a gap of twice the excess over 10 ms | 0 | 83 / 273 | 111 / 403 | 17,000 |
| That, with no `Guess`, and with fewer probes and resends | 0 | 75 / 217 | 113 / 471 | 9,600 |
| **Three times the excess over 15 ms** | 0 | 69 / 229 | 101 / 407 | 10,200 |
| For comparison, a link with room | 0 | 1 / 9 | 6 / 389 | 9,100 |

The write p99 there is that of the simulated log, which stalls in one round of a hundred. Four times the excess did about as well as three. With a link of 18,000 and a pause of 1 s on top, an earlier version still failed 4% of the writes: the first answers that show a queue come only after it.

Sixteen requests to a shard leave at once, since a bulk of calls would otherwise get only one window through in each gap. That was added after these runs, in which a convoy seldom has five.

### On real sockets

[ManyMembers.java](../programs/ManyMembers.java) runs 300 members in one JVM, against one shard of one replica. For 25 s the kernel passes only so many packets a second to and from that shard (`htb`, with an overhead of 10,000 B on each). These are single runs on four busy cores, and no call failed in any.

| Calls; the link's packets a second | Before, p50 / p99 | After | All packets a second, before; after |
|---|---|---|---|
| 9,000; 15,000 | 190 / 392 ms | 54 / 110 ms | 28,700; 16,600 |
| 4,000; 7,000 | 701 / 1,431 | 735 / 1,478 | 14,100; 9,700 |

The second link is too narrow even for the longest gaps, since each request costs three or four packets with its answers and acknowledgements. Only the `Guess`es went.
The old build did not collapse as it does in the simulation. We take it that TCP joins small writes once they queue in the sender's own kernel, which a queue at the far end would not cause.

### Not built

While keys are first being used, a quarter of a shard's requests are claims that no call waits for. They could wait for the next request to their shard, which by arithmetic saves a fifth of its packets.
But a write that follows a player's first read would then wait for them in a healthy fleet too, and convoys already join them when it matters.

## Coordinators: a stall that fed itself

The stall was the profiler's, and its length was ours. To coordinators that were silent, each member sent 128 probes and 7 requests for a map a second, since it has a caller of its own for each group and purpose.
So 1,000 members sent more than the machines could take, and the silence went on. The next leader then counted 2 s in which the renewals stood in that queue, and ended the leases.

Three changes follow:

- Probes are at least the fleet's longest gap apart. To a replica that does not answer, that doubles up to four times as much, or twice as much for the lease. A map is asked for at most once in 16 such gaps.
- The layout is kept until an address changes.
- While over half of the members are overdue, the leader ends no lease as long as it hears nobody or they keep coming back (`MassSilence`). A lease that ends later is always safe. A fleet of under 80 has no such wait.

[StalledCoordinators.java](../programs/StalledCoordinators.java) pauses all three for 5 s. It has 1,000 members, each of which writes 10 new keys a second, and links of 30,000 packets a second. The changes were measured together.

| | Before | After |
|---|---|---|
| A member's probes a second, in the pause's first and next 2 s | 128, 68 | 32, 18 |
| Members that kept their lease | 0 | 1,000 |
| The link's queue, 9 s after the pause | 4.4 s, and growing | None |
| Writes that failed, of 160,000 | 81,000, and 29,000 had no answer yet | 24,000, and 52 |

The price is that a large fleet finds a new leader up to 250 ms later, and a replica that it was cut off from up to 1 s later. We first let that gap grow to 2 s. A tester found that a cut of 2.2 s then failed calls, and 1 s did as well in this table.

We first ended the wait when few members had come back between two fixed looks. A look that fell just after the first had returned ended 400 leases. The count now begins with the first member that is heard.
A fixed grace for every lease was dropped on paper: an election makes most members overdue too, and would then have delayed a dead zone's keys by all of it.

## The second run

The same machines then ran a build with these changes, and with others, such as fewer hand-overs of leads. So it shows no change alone. No lease was lost, and the coordinators' groups kept their leaders under the load until a zone was killed. They were not stalled again.

At most 0.97% of the calls failed in any 5 s of the ramp, where 3.6% had. But at 2 million a second 0.5% still failed. These are 60 s of that, beside 30 s of the first run:

| Hosts | Their calls that failed, first run | Second run | Share of the second run's failures |
|---|---|---|---|
| Two, and then three, that had lost 1.7 to 2.2 of their 4 cores to other tenants | 12.6% | 18.4% | 65% |
| The 49 others with a member that uses the hottest key | 0.69% | 0.49% | 29% |
| The 50 with one that uses the second hottest | 0.27% | 0.11% | 6% |
| **The other 67, and then 66** | **0.26%** | **0.007%** | 0.5% |

**Three hosts lacked CPU.** A host's members and its network need about 2.6 cores. The one that was left with 1.8 failed 49% of its calls, and its compilers still took 0.67 of a core after three minutes. Two that had 2.1 and 2.2 failed 2 to 3%, though some others with as little did not. Hosts that lost up to 1.5 cores failed no more than those that lost none. Only a cheaper call, or fewer calls for such a process, would help.

**The hottest keys have more lambdas than a key can take.** The failures are on two runs of exactly 50 neighbouring hosts, the same in both runs, and a bank has 50 users. Those hosts make 460 and 365 more calls a second than the rest, and the two hottest keys would bring 540 and 270. Each of the first 50 failed about 60 calls a second, and its member writes that key 80 times a second. We have no log from those members, so the rest is inferred.

The most starved host is among those 50, which suggests a busy key that is stuck there. But that host had lost only 0.2 of a core in the first run, when the same 50 failed more. And in the second its busiest engine used 0.10 of a core, where another of them had 0.26.

One write in 20 is a lambda, which is 200 a second on that key. [The value must visit each lambda's process in turn](../calls/lambda-relay.md#the-limit), and a thread's commands wait behind its lambda. [HotLambdas.java](../programs/HotLambdas.java) has 50 simulated members write one key, with ids:

| Round trip | Writes a second | With no lambdas | With one in 20 |
|---|---|---|---|
| 20 ms | 4,000 | None failed, p50 63 ms | None failed, p50 223 ms, p99 959 |
| 40 ms | 1,000 | | None failed, p99 867 ms |
| 40 ms | 2,000 | | 9% failed |
| 40 ms | 4,000 | None failed, p50 114 ms | **37% failed**; 16% without ids |
| 100 ms | 4,000 | None failed, p50 262 ms | |

On those machines a datagram's round trip took 6.5 ms at the median and 32 at the 90th percentile, and an engine waited for a core 2.5 times as long as it ran. The floor's writes need no such chain. Read copies cannot help a key that is written 4,000 times a second.

Left to try: let a key whose lambdas queue refuse them early, so that their threads' commands go on, and find why ids double the loss.

## Also changed

- The directory sweeps once in 40 ms instead of 2. A segment that fills up drops its free keys anyway, and sweeping begins just when a zone's keys are being granted again. This was not measured.
- `Segment.find`, a quarter of a directory thread, was left alone. We take it for cache misses, which looking ahead could overlap only on followers, and the busiest such thread used 0.6 of a core.
- A member forgets a leader's long queue after 5 s without a call, and no longer after as long as that queue was. `OverrunShardTest` had failed on one seed in 60 for that, before and after the convoys, and now on none of 150.
- With gaps of up to 6 ms for its 24 members, that test's overrun reads fell short on 4 seeds of 80, and on 1 without. That is too few to prove a cost, but such gaps gain nothing, which is why small fleets have none.
