# Leases, and what fences an old owner

## The problem

An owner reads from its heap without asking anyone, so it must know from its own clock that nobody else has the key. A
lease for each key would mean 2 million renewals every few seconds. So a member has one lease, and a key is held as
(member, epoch) for as long as that lease is.

Two things guard a key, and they fail differently. The **lease** keeps reads fresh, and rests on clock rates. The
**epoch** keeps writes right, and rests on nothing: every grant has a higher one, the new owner claims it at the store
before it serves, and the store then refuses all lower ones. A frozen clock can therefore cause a stale read, but never a
wrong write.

The hard part is the change of the lease group's leader. The new one must not cut short a lease that the old one
granted, and must still expire a dead member.

## Options

| | Dead member, leader killed every 2 s (200 simulated runs) | Idle, 400 members: CPU of three replicas | Idle disk |
|---|---|---|---|
| A new leader restarts every count | not expired after 60 s in any run | not measured | none |
| Every renewal goes through the log, batched for 25 ms (ff72421) | not measured | 0.28 cores | a synced entry for each batch |
| **Only silence goes through the log** | expired after 3.6 to 6.0 s, median 4.5 s; no live member expired | 0.19 and 0.27 cores in two runs | 0 bytes written |

The first row is the present code with `holder.silentNanos` left out of `LeaseLeader.count`. The CPU figures come from a
machine with a load of 100 to 170 on 32 cores, and do not separate the last two rows. We had expected them to. What
decides is the disk: if every renewal needs a sync, a stalled disk stops every owner's reads.

A fourth option was not built: the quorum round names the renewed members, and a new leader asks a quorum for their
ages. It needs a payload in the Raft library's heartbeats and a second round at each election, and a restarted replica
can only report zero, so restarting the replicas in turn would keep a dead member alive.

## What was built

A punctual renewal is granted after a quorum round that began after it arrived. Any later leader starts after that, so
it may count the lease from its own start. Once a member has been silent for 750 ms, the leader logs how long, and again
about every 200 ms. A new leader counts on from the logged figure. From the moment that a silence is proposed, that
member is renewed only by an entry which takes the silence back; a renewal granted past the log would be cut short by
the next leader.

Leases are counted on a clock that runs only while the leader could have renewed them (`ListeningClock`). It advances
by at most 300 ms between two turns, and stops when the quorum has not answered for 500 ms. It never runs faster than
real time, so it is safe, and that one device covers a frozen leader, a leader without a quorum and a long outage. The
cost is that an owner which dies during an election is expired later by the length of that election.

A rebuilt coordinator has the generation in the high bits of epochs and ids. In the low bits it would keep them short
for ever, but a late claim from the old generation could then outrank a new one.

## Do the tests notice?

Each rule was taken out in turn.

| Rule taken out | Test that failed |
|---|---|
| the member counts from when it sent the renewal | `aRenewalReplyThatIsFiveSecondsLateExtendsNothing` |
| a new leader counts on from logged silence | `aDeadMemberExpiresThoughTheLeaderChangesEveryTwoSeconds` |
| silence is taken back through the log | `aNewLeaderHonoursARenewalThatEndedALoggedSilence` |
| a rebuilt coordinator waits out the old leases | `aRebuiltCoordinatorWaitsOutOldLeasesAndReusesNoIdOrEpoch` |
| a quorum confirms each renewal | `aRenewalWaitsForAQuorumRoundThatBeganAfterItArrived` |
| no renewal once expiry is proposed | `aRenewalThatArrivesOnceExpiryIsProposedIsNotGranted` |
| a stall does not count | `aLeaderThatWakesRunsItsTimersBeforeItsMailAndExpiresNobody` |
| time without a quorum does not count | `theTimeForWhichALeaderHasNoQuorumDoesNotCount` |

We had guessed that whole-cluster scenarios would cover all of them. They missed the quorum round and both rules of the
clock, even the scenario with a frozen leader, because each needs one particular order of events within a few turns.
Those are now scripted step by step in `LeaseRoleTest`.

One scenario also failed for no fault of the coordinator's: a clean leave took 48 ms where 20 were allowed, and the
trace showed that the simulated log had drawn one of its slow rounds, of 45 ms. The scenarios' log now has rounds of
0.1 ms, and 10 ms at worst; the limit stayed.
