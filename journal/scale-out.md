# Hundreds of members on separate machines

## The problem

Everything had run on one machine, where a round trip is tens of microseconds and all clocks are one. The goals were
400 members at 300,000 operations a second and 1,000 at a million, with read p99 10 ms and write p99 25 ms, and recovery
from 40 failed owners within 3.3 s. [docs/scale.md](../docs/scale.md) has the machines and the present figures. These are the first runs,
all single, and several missed their goals. [mass-takeover.md](mass-takeover.md) and [starved-fleet.md](starved-fleet.md) go on from here.

## An operation costs 200 µs when members are many

The guess was that 14 machines of 8 cores would carry 400 members easily. They ran at 80% CPU. A member that makes 750
calls a second wakes for nearly every one, so nothing is batched. A profile of 29 members was flat: the largest entry
was the context switch, at 9% of the engine and 25% of the load's thread, and no method of ours stood out. The tunnel
took another 1.5 cores of each machine.

| Members' JVMs, side by side in one run at 200,000/s | Cores for a machine's 28 or 29 members |
|---|---|
| quick compiler only | 4.0 to 4.1 |
| with pre-touched huge pages | 3.9 to 4.0 |
| with those and a 2 MB young space | 3.2 to 4.0 |
| with those pages and the optimizing compiler, after 100 s | 2.4 to 3.1 |

Huge pages were expected to matter and did not. The compiler did, but see the rolling restart below.

| Member machines | Shards, store machines | Coordinator | Read p99 | Write p99 | 40 owners killed: writable after |
|---|---|---|---|---|---|
| 14, quick compiler | 4 on 6, leaders on only 2 | own machines | 66 ms on one host | 161 ms on that host | not run |
| 20 | 3 on 7, four of them with 4 cores | shared with shards | 14 ms | 54 ms | 9.0 s |
| 27, Shenandoah | 6 on 6, leaders spread | own machines | 9.7 ms | 37 ms | 5.5 s |

Several things changed between rows, so they do not say which helped most. The disk was not the limit: a sync took 0.3
to 0.9 ms at the median and at most 4.3 ms at p99, beside the running store. A leader's machine had its single tunnel
thread 45 to 70% busy, and a follower's 8 to 21%. Left alone, elections put four shards' leaders on two of six
machines, and all of the coordinator's groups on one. We moved the shards' leaders by pausing the wrong ones. Each
group now has a [preferred leader](preferred-leaders.md).

## Forty owners at once

Their 200,000 keys each need a look-up, a direct read, a wait at the directory, a claim and a commit. The last two
cannot start before the lease ends, which leaves 0.3 s for 400,000 store operations and 200,000 grants. That is over a
million a second, and one shard on a 2-core machine commits about 60,000. Recovery was 3.3 s for 5,000 keys, 3.4 s for
70,000 and 5.5 s for 200,000. There was no stampede, at one claim a key, but other keys queued behind the burst.

Two ideas were not built: claiming and committing in one step, and letting steady traffic go before takeovers.

## The rolling restart

No call failed on 27 machines, but waits reached 2.5 s. Twenty-five new JVMs started every 7 s and compiled on the
cores of the running members. That is the likely cause, together with hot keys landing on members that were still
interpreting; it was not isolated. On 20 machines the same restart gave 36,709 errors, most of those logged on the
hottest keys. One machine was so starved that 12 of its members ignored recalls, and the coordinator expired them. It happened
again with a thousand members.

## A thousand members

Ten million keys loaded in about 80 s. With 24 or 25 members to a machine, one host's read and write p99 climbed with
the rate, from 14 and 44 ms at about 300,000 a second to 35 and 176 ms at a million. More machines could not be had.

Two of the 41 machines fell seconds behind, and 24 of their members lost their leases. The coordinator's log blames
ignored recalls. A member that is only slow looks silent to its callers, the directory recalls its keys, and its releases
presumably come too late. Expiry then adds its 10,000 keys to the load. It was [fixed later](starved-fleet.md#slow-is-not-deaf).

## Hosts that exchange no messages drift

Each host ran the list of faults at its own pace. The victim's host waited for a restart while the others went on to
the next fault, so each step now has a fixed second. Even so, the starved machine above was 26 s late for its own
`kill-host`, and the lab reported a recovery of 22 s from a fault that had not yet happened. Such figures are now marked.

## 192 violations that were the clocks

The ten-minute run failed its check with the default `--skew-ms 100`. In each printed example, a read on one host began
100.1 to 100.4 ms after a write had ended on another, and they were the same two hosts each time. Raising the allowance
until the check passes would prove nothing, so the clocks were measured first, over the network, four minutes after the run.
Those two hosts were the fleet's extremes, 122 ms apart. With that allowance the same records have no violation.

So a run on several hosts cannot show a read that is stale by less than the skew; runs on one host can. Measuring each
host's offset during the run would close that gap.

## Measuring the store's capacity

The first try offered two shards 240,000 writes a second with up to 50,000 unanswered for each member. They achieved
59,000, because the queue grew past the deadline. With at most 4,000 for each member, the same machines achieved 114,000.
`saves` keeps that limit. It also means that the member's own throttle did not hold throughput up under that overload.

## Hundreds of members on one machine

Four hundred members first failed to load their keys at all. We suspected the directory. It was the lab: each member's
loader woke every 2 ms to send a few calls, so nothing was batched (452637c). Two million keys then loaded in 39 s.

A thousand failed differently. Starting together, they left the servers one thread's share of the cores, every group lost
its leader, and the members' search for leaders, every 50 ms, kept the cores full. Members now run under `nice` and probe
every 250 ms once an outage is 2 s old (34e14c4), and the fleet loaded and served.

It did not survive `kill-all`. A thousand JVMs came back cold, at the full rate, with every key to claim again, and two
shard leaders were reported stuck for over 4 s. Most failures said that the member's engine had not answered in time. The
cause is not established. The suspects are the members' starved engines, and claims that read a restarted store's rows on
the role's thread. `Throttle` cannot help there: it always admits 1,024 calls, which in a fleet this size is a million.
Both suspects were [partly wrong](starved-fleet.md).
