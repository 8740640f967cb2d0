# Reads with no quorum round

## The problem

Every cold read is a store read, and each waited for a round of heartbeats and for two of JRaft's threads. In `logins`, one
shard, 16,000 calls a second on 8 busy cores, alternately:

| | Median first read, ms | Store's cores |
|---|---|---|
| A quorum round | 2.53, 2.25 | 1.52, 1.41 |
| **A leader lease** | 0.74, 0.78 | 1.28, 1.18 |

A forwarded read's share of the host's delay was in both: the median of all reads was 0.4 ms.

## Why not JRaft's own lease

It has one, `ReadOnlyLeaseBased`. Its source shows that it rests on followers refusing *pre-votes* while they hear a leader.

| Hole | Ours |
|---|---|
| A real vote is never refused, and the pre-votes behind it may be of any age | `VotePromise` withholds real votes, a candidate's own too. |
| A restarted follower has no leader, and grants at once | A replica starts with a promise. |
| A heartbeat that was answered with a refusal can extend it | Only an accepted append counts. |
| Our hand-over sends `TimeoutNow` while JRaft still leads | Sending one, or taking a request for a vote, ends the lease first. |
| It reads the monotonic clock alone | Either clock ends it, as with members. |
| A read still passes through its read-only thread | The role reads one volatile field. |

## The argument

A majority, the leader included, accepted messages sent at or after time *s*. Each of those followers casts no vote until
500 ms after it received its message, so not before *s* + 490 ms on the leader's clock. Any election needs one of that
majority. If that is the leader, it gave up the lease before it voted. So until then there is no later leader. The role
has applied every earlier term's entries before it leads, and answers a write only after applying it, so its state holds all
that anyone has been told. The lease is checked after the read arrived.

- **Hand-over.** The successor marks its requests, and a follower waives its promise only for the term right after its
  leader's. An urging can arrive at any later time, so the lease does not return in that term. After a hand-over that fails,
  reads therefore take a round until the next election. That is rare, and the alternative needed an expiry on the urging.
- **0.3.0** promises nothing, so the lease is used only once the group's level is raised. Its candidates cannot mark a
  request, so they are let through. One that is rolled back later has restarted, needs every vote, and the leader refuses it.
- **A change of replicas.** One list's majority need not meet the next one's, so there is no lease during it or for 500 ms after.
- The promise is shorter than the 600 ms that start an election, so failover is no slower.

Renewals still use a round. They share one every 25 ms, and their rule is the one that the whole design rests on.

## Checks

The simulation's log now holds the real `LeaderLease` and `VotePromise`, and its servers can be suspended. Each rule was
taken out alone, just before 5baee5f; 5,000 seeds pass with all in place.

| Taken out | First failing seed |
|---|---|
| The promise | 312, a stale read |
| Giving the lease up for a hand-over | 508, a stale read |
| The wall clock | 438, a stale read. No seed of 1,500 showed it until servers were suspended |

The simulation does not run JRaft. `ReplicaGroupTest` checks on real sockets that a lease is over when the next leader starts,
and that a late request for a vote is refused.

Three seeds in 55,000 (5031430, 5050834, 5055043) read a stale row from a deposed leader, each after two hand-overs in quick succession. The fault was in the simulated log, not in the servers. It ended the
old leader's lease only if that leader voted, and one that is still bound by a promise to its own predecessor does not. `RaftCalls` ends the lease when it sends the urging, and the simulated log now does the same.

Seed 5061470 was real. A leader was suspended for 6.6 s while its wall clock was set back by 54 s, so neither clock ended its lease. A wall clock that has gone back now ends it too, and a member's lease
likewise, until the next renewal. A step that cancels the suspension to within 0.5 s at a leader, or about 3 s at a member, was not seen, and was left to the assumption on clocks.

Seed 33296942 fell into that gap: a leader was suspended for 634 ms, its wall clock was set back by 1,042, and it answered two reads with "absent". Its lease now also ends when its two clocks
disagree by over 10 ms, which costs one round of confirmation. A member kept the wider gap at first, since its lease is renewed only twice a second; [it now renews early](../ownership/two-clocks.md).
