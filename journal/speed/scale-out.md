# Hundreds of members on separate machines

## The problem

Everything had run on one machine, where a round trip is tens of microseconds and all clocks are one. The goals were
400 members at 300,000 operations a second and 1,000 at a million, with read p99 10 ms and write p99 25 ms, and recovery
from 40 failed owners within 3.3 s. [The manual of that time](../releases/figures-from-the-manual.md) has the machines and the present figures. These are the first runs,
all single, and several missed their goals. [mass-takeover.md](../ownership/mass-takeover.md) and [starved-fleet.md](../overload/starved-fleet.md) go on from here.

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
group now has a [preferred leader](../replication/preferred-leaders.md).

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
presumably come too late. Expiry then adds its 10,000 keys to the load. It was [fixed later](../overload/starved-fleet.md#slow-is-not-deaf).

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
Both suspects were [partly wrong](../overload/starved-fleet.md).

## TLS, and the whole list of faults

Every earlier fleet had run in plaintext. These are three runs of 6fc9cb0 with TLS, 400 members and 300,000 calls a second, over a round trip of 3 ms.
[Large fleets](../releases/figures-from-the-manual.md) has the method and the other figures. No answer was wrong, but nearly every goal for speed was missed.

| | Goal | Measured | Runs | |
|---|---|---|---|---|
| Steady read, write p99 | 10, 25 ms | 13, 39 ms after six minutes; 18 to 24, 48 to 72 ms after one or two | 1; 2 | Missed |
| CPU | 0.6 of PostgreSQL's | 56 cores in members and 10 in servers, when warm | 1 | No peer was run |
| One owner killed | Writable in 3.3 s | 3.1, 3.2 s | 2 | Held |
| | No read over 250 ms | 385, 834 ms | 2 | Missed |
| 40 owners killed | 3.3 s; 250 ms; others' p99 twice steady | 7.4, 7.8 s; 3.6, 3.7 s; 46 and 58 times, for reads | 2 | Missed by far |
| Every process killed | 99% succeed within 30 s of the last start | 65 s after the last member joined | 1 | Missed |
| Shards doubled and halved | No error; p99 within twice steady | No error; 1.1 times for reads, 1.3 for writes | 1 | Held, but one call failed in another run's unfinished doubling |
| | No wait over 250 ms | 1,076 ms, where the steady minutes had 245 | 1 | Missed |
| Power cuts under `trades` | Nothing lost | Nothing lost or half applied | 2, and 2 on builds just before | Held |

Not run: gateways, the peer, a paused owner, a whole machine lost, the grants of doubled partitions, and 1,000 members.

**The next bottleneck is a new member's CPU.** In each warm-up, and after everything was killed, the members' machines ran at 7.3 to 7.7 of 8 cores, against under 4 when warm.
In the first warm-up that happened at about two thirds of the rate, while the servers' JVMs used 18 of their 72 cores. Members that starve ignore recalls and are expired, 9, 0 and 7 in the warm-ups and 66 after the kill,
so [that mend](../overload/starved-fleet.md#slow-is-not-deaf) is not enough here. Plaintext fleets that met the full rate at once had settled in 11 to 18 s with no expiry; these took a minute with a rising rate.
We suspect TLS: each member shakes hands with some 300 peers, in code that is not yet compiled, and compiles that code as well. It is a guess. No profile was taken,
and no plaintext run was made on these machines or this build, which is the first thing to do.

**Forty owners** took twice as long as [in 0.3.0](../releases/figures-0.3.0.md), with over a hundred times the errors. That run had 20 shards on 80 cores, where these had 12 on 48.
During the takeover the store's machines were at 3.1 of 4 cores and the members' at 6.6 of 8. Even in steady load a store machine was busy for 2.2 cores, of which its three servers took 0.75.
So the store's size, TLS and a regression are all possible, and these runs cannot tell them apart.

**A move takes 5 to 12 s whatever its size.** One of 22,000 records took longer than one of 246,000, since each reads all of its source, a page and a round trip at a time,
and the small ones go to new JVMs. Moves are made in turn, so doubling 12 shards is 24 such scans, and the first twelve move a twelfth of the data in three fifths of the time.
Scanning the next page while one is sent, or moving in parallel, would shorten it. Neither was tried.

**A store that restarts whole is away for 15 to 25 s,** even with three seconds of downtime. Each replica replays up to 384 MiB of log in a new JVM, and the watchdog calls that thread stuck.
Shards that return first then abort the transfers that wait for the others, with a warning for each that it may have been acknowledged if data was lost. None was.

**Killing everything on several hosts.** The lab refuses `kill-all` there, since the servers are not its own. For that run two of its classes were changed, and the change was not kept:
`Faults` called `MemberFaults.killAll` at a fixed second on every host, and restarted the members 3 s later. A timer on each server's machine did the same to the servers.
Calls are not counted while a host's members are down. Figures for a part of a run come from the hosts' histograms for those seconds, and cores by role from each machine's `/proc`.
