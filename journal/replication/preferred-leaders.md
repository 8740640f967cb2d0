# Spreading the leaders

## The problem

On separate machines, elections put four shards' leaders on two of six hosts, and a leader's host works several times as
hard as a follower's ([scale-out.md](../speed/scale-out.md)). Every rolling restart shuffled them again.

## Who should lead

Taking the idlest host for each shard in turn is uneven once shards list different hosts: an early shard takes the only
host that a later one could use. So `PreferredLeaders` lets earlier shards move aside along a chain, as in bipartite
matching. It needs only the cluster file, so the servers agree without a message.

While a `replace` is being rolled out their files differ, and two replicas may prefer each other. A handshake would settle
that, at the price of a new message. The back-off that a sick preferred replica needs anyway does it too: each attempt
doubles the wait for the next.

## How to hand over

| Option | Verdict |
|---|---|
| JRaft's election priorities | They only delay the others' elections, so they slow every failover and never move a sitting leader. Not built. |
| JRaft's `transferLeadershipTo`, which a clean stop used in 0.1.0 | It ends the leading first, so the calls under way are dropped, and callers hear "no leader" and look again after 50 ms. If it times out, the group has served nobody for 600 ms, and the same term starts a second time. |
| **Settle first, then send JRaft's `TimeoutNow` ourselves** | Chosen. The leader stays leader until it is asked for its vote, so giving up costs only the wait. |

Followers are polled with the operator's status request, so the wire format is as it was. That request is answered on the
role's thread and carries the applied index, which shows what Raft's own acknowledgements do not: that the successor could
serve at once.

Calls that arrive while no leader is known now wait at the replica for up to 250 ms, and are answered when there is one.
That holds for an election after a crash too, where its effect was not measured.

## What callers see

A shard of three server processes, with four threads writing and two making transfers, each pausing 2 ms between calls.
The leader was stopped with SIGTERM and restarted, eight times for each build, in alternating runs of four. All ran at
the lowest priority on six cores that had other work, with the quick compiler and data in memory. A throwaway driver.

| Longest call, in ms | Write: least, median, most | Transfer: least, most |
|---|---|---|
| In a second with no change, both builds | 5, 9, 36 | 5, 34 |
| Clean stop, 0.1.0 | 62, 87, 131 | 62, 164 |
| **Clean stop, now** | 13, 33, 70 | 17, 81 |
| Hand-over to the restarted server | 30, 55, 226 | 46, 197 |

No call failed. The last row is worse than I had hoped. Its successor has just started and has never led, and its logs
show 10 to 115 ms between the old leader's end and its own start; a successor that had led before mostly took 2 ms or less.
The likely cause is loading and interpreting the leader's classes; it was not profiled.

## A wrong guess

Every step first had 50 ms. Then a cold successor's hand-over took longer than that, and it became clear that the last step
is different: once the successor has been urged, going on is not safe for callers. One more entry makes it lose the
election that it is about to start, which still deposes the leader. That step now has 300 ms.

## A successor that callers cannot find

A restarted pod keeps its name and gets a new address. The leader's DNS cache had the new one, so after ten calm seconds it handed over, while a
member's cache still had the old one, and that member's writes failed until it expired.

| Option | Verdict |
|---|---|
| A longer calm for everybody | New clusters and new shards would spread their leaders a minute later, under load, for no reason |
| Put the IP address in the hint | A new message, and wrong wherever callers and servers see different addresses |
| Members report whom they reach | Every member would connect to every follower, and one that is cut off would block the hand-over for good |
| **Wait 60 s after a restart of a replica that is listed by name** | Chosen: the JVM's 30 s, and as much for a DNS server. Peers learn of a restart from its first poll, so no message is new |

A leader that stops now prefers the follower that has run longest, for the same reason. An election after a crash can still choose a restarted replica,
and a longer cache than these defaults still loses.

## Still open

- A commit that spans shards is not in the log while it waits for the other shards, so the leader does not wait for it.
  Its caller learns of the change from its next call, or after 100 ms.
- Hosts are weighed equally, and so are groups.
