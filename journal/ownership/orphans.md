# A dead owner's keys, without the directory

## The problem

With 400 members at 300,000 calls a second, a zone's 665,000 keys were writable after 17 s on half of the hosts and 35 s on the last. The limit is about 4.5 s. The survivors' CPU was what ran out.
With 1,000 members it took 57 s, and the directory alone needed 22 s of that, since it places 310,000 keys a second.

A write to an orphan took four round trips, three synced rounds and a wait at the directory: a look-up, a parked request, a grant, a claim and a commit. It needs a read and a commit.

The design had to keep two things. Every key that a member serves from its heap is registered with the coordinator, and no key is handed out before the old lease has ended.

## Options

A study tried the first three on six members and six servers that shared 3 cores. Two members were killed, and their 40,000 keys were read and written at once. Each row is three runs.

| Option | All writable, s | Failed calls on orphans | Verdict |
|---|---|---|---|
| As it was | 4.4 to 5.2 | 26,000 to 35,000 | |
| Ask the directory only "is it vacant?" after the lease, and grant later | 4.4 to 6.6 | 11,000 to 32,000 | No gain. Each key still costs the directory a request, and it got 93,000 to 121,000 in place of 80,000 |
| Let the store grant epochs, and drop the directory | 3.6 to 3.7 | 1,300 to 2,700 | Not allowed, since owners would no longer be registered. With 100,000 orphans it took 9.5 s against 9.8, as the cores were full either way |
| **The row names its owner, only so that writers can tell that its epoch has ended** | below | | Built |
| Put the owner's id into the epoch's low bits, so that no store changes | | | Not built. 10,000 members need 14 of an epoch's 52 bits, and the other 38 last about a year at 10,000 grants a second |
| Leases on groups or ranges of keys | | | Not built. Users would have to name the groups, or keys would live where a hash says |

## The design

- A claim records its member in the row. A release, and the commit of a vacant key, record "nobody". Old rows, absent rows and a store that keeps no owners say "unknown", and only the directory can answer for those.
- The lease group tells every member who has a lease, as runs of ids. An ending is pushed at once; everything else, and whatever was lost, comes with a renewal. So a steady fleet sends no extra packet.
- A write whose row says "nobody", or names an ended member, stands in **at the row's own epoch**. That needs no claim. It shows nothing, so the key needs no grant.
- A silent owner's keys wait in the caller's member, with their rows read. The roster wakes them.
- A key is granted when it is used again. That paces the grants with no timer: they come as the calls do.

**Some keys still wait at the directory.** The first plan was that none would. But the directory does two things that members cannot. It recalls keys from an owner that still renews, and it deals a busy key to one of its
waiters, where 267 members that stood in would send 267 commits for one to land. So each member sends it its first 16 waits, up to 128 if the keys are busy, and all keys of an owner that turns out to renew.
A limit for each owner would not do: in the lost zone a survivor has only 19 keys of each dead member.

A member learns that an owner renews by naming it in its own renewals. The first idea was to list the members whose silence has been logged, and to take all others for alive. That fails just when a zone dies, since a new
leader of the lease group counts silence from its own start.

**On PostgreSQL the owner has two columns.** They are added lazily, when no report holds the table. A call that began before that could raise an epoch and leave the former owner beside it, so the owner counts only while
`owner_epoch` equals the epoch. That also left the commit's procedure unchanged. The price is that a key which was only written while vacant has an unknown owner there.

## The model

[OrphanModel.java](../programs/OrphanModel.java) explores one key, three members, three epochs and two writes, with claims and commits that may be lost, late or repeated. Every scene has grants that are not yet claimed.

| Scene | States, all safe |
|---|---|
| Plain | 793,411 |
| `sharing`: read copies and loans' promises | 794,928 |
| `purges plain-claims`: purged rows, and claims that name no owner | 994,022 |
| `rebuild sharing` | 821,426 |
| `trust-disk sharing`: the directory loses its grants | 87,432 |

Each of 16 removals gives a violation. Raft, time, commits across shards and liveness are not modelled, and neither is a `trust-disk` of a shard or of the lease group, for which all members are stopped.

| Area | Rules that were taken out, as `no-...` |
|---|---|
| The roster | `wait-for-lease`, `doubt-of-newcomers`, `wait-after-rebuild` |
| The row | `doubt-of-unknown-owners`, `doubt-of-absent-rows`, `clearing-by-plain-claims`, `one-owner` |
| Standing in | `same-epoch`, `hiding`, `version-check`, `epoch-check`, `sharing-only-grants` |
| Giving up | `drop-before-release`, `epoch-in-release`, `unsharing-before-release`, `sharing-within-lease` |

`one-owner` is the one new rule of the store. A claim at the stored epoch used to succeed always, as a resend must. But a directory that has lost grants issues an epoch again, and its second owner would then show the key while
others stood in for the first.

## What notices each rule in the code

Each rule was taken out alone, and the named scenarios were run. Random seeds were not run against these removals.

| Taken out | What fails |
|---|---|
| An id that the roster has not heard of may be alive | `OrphansTest.aMemberThatJoinedAfterTheLastNewsIsNotTakenForEnded` |
| A silent owner has not ended until the roster says so | `writesWaitInTheirMemberAndThenNeedOneCommitEach`, and one more |
| News counts only for the lease that it names | Nothing at first. `newsForAnotherLeaseIsIgnored` was written for it |
| A renewal brings what was lost | `aLostNoticeIsMadeUpForByTheNextRenewal`, and three more |
| The keys of an owner that renews go to the directory | `anOwnerThatStillRenewsHasAllOfThemRecalled` |
| A higher epoch replaces the owner | Seven scenarios |
| The commit is under the row's own epoch | `UnownedWritesTest.aCommitThatANewOwnersClaimHasPassedIsRunAgainAtThatOwner` |
| A row is not used while an owner may show the one before | `aRowThatAnOwnerMayNotBeShowingYetIsNotTrusted` |
| A release counts only for its own epoch | No scenario. `RowContract` asserts it of every store, as it does that an epoch has one owner |
| Only epochs of the member's own generation count | No scenario. `RosterTest` asserts it |

With every rule in, 1,300 plain seeds passed, 300 with `--recovery`, 400 with `--expiry`, 300 with `--history` and 300 with `--timers`. Seven seeds in ten let at most one ordinary key wait at the directory.

## What it gains

**It takes the directory out of the way, but it does not rescue a machine whose cores are full.** These runs compare 7f832970, in which rows already name their owners but nobody uses that, with the same commit plus this design alone.
They took turns on a quiet 32-core machine, and none had a wrong answer or a false expiry. The zone ran twice on each side. Other tenants disturbed the first run before, which failed calls even while steady.

    ./leasehold lab run trades --members 96 --keys 480000 --rate 48000 --warm-up 45 --steady 5 --seconds 10 --replicas 6 --faults kill-zone

| 160,000 orphans | Before (disturbed) | Before | After | After |
|---|---|---|---|---|
| All writable after, s | 22.0 | 16.1 | 18.3 | 14.2 |
| Calls that failed in the run | 1,037,000 | 597,000 | 706,000 | 632,000 |
| Of those, on other keys | 473,000 | 198,000 | 238,000 | 198,000 |
| Claims for each orphan, until all were writable | 0.79 | 0.64 | 0.33 | 0.33 |
| Look-ups and requests for grants in the run | 846,000 | 858,000 | 500,000 | 446,000 |
| Cores of the members; of the coordinators; of all | 23.7; 2.0; 29.9 | 22.9; 2.6; 29.9 | 23.4; 2.3; 30.0 | 23.1; 2.3; 29.8 |

So the time and the failures are the same within the noise, and far from the aim of 4 s and 59,000 calls. The machine was full on both sides, and the members had 23 of its 30 busy cores, the coordinators 2. The study had seen the same with 100,000 orphans.
What the members compute meanwhile was not profiled here; at full size it was mostly their compilers.

The smaller runs have 8 members, 40,000 keys and 6,000 calls a second. Each ran once on each side, on ten or twelve cores.

| | Before | After |
|---|---|---|
| `trades`, `kill-owner`: all writable after; calls that failed | 3.17 s; 12 | 3.04 s; 0 |
| Its look-ups and requests for grants; its claims | 31,000; 13,100 | 10,700; 10,500 |
| Its cores of coordinators; of the store | 0.67; 0.95 | 0.56; 1.08 |
| `tidewater`, `rolling-restart`: calls that failed | 0 | 0 |
| Its median second's write p99, while steady; while restarting; the longest write, ms | 5.8; 11.5; 97 | 7.8; 13.2; 149 |
| Its look-ups and requests for grants; its claims | 49,100; 31,400 | 32,100; 32,000 |
| `pingpong`: moves of the hottest key; renewals a second | 0; 16 | 0; 16 |

In both, the directory is now asked little but what a grant needs. The store pays with more reads. The steady write p99 was about 2 ms higher in both runs (6.6 and 8.4 ms before `kill-owner`); single runs cannot say whether that is real, and it should be measured again.

The design was kept because the directory is the one limit that more members and shards do not lift, and it was 22 s of the 57 at 1,000 members. **That gain is inferred from the counts, and has not been measured at that size.**

## The directory's steady work

Members asked the directory 22,000 times a second, mostly to learn the owner of a key that they had just read at the store. The row now says that. For the row to be right, a release has to reach it, so each eviction costs the
store one more logged step, in batches that nobody waits for. Without that, a row would name a living member both when it has the key and when it has long dropped it, and logins would be sent to the wrong member.

A write with no hint still asks the directory if the table's keys are likely to have an owner, since that answer comes from memory and a row may come from a disk.

A member asked for the cold keys that it wanted every 10 ms. It now takes part in one such round for each 40 members of the fleet, so a partition gets at most 4,000 packets of those a second. In `ColdFleetTest`, 120 members that take
12,000 keys in half a second send 1,616 packets in place of 5,860. First writes of keys that have no row still ask one by one, and only `Convoy` gathers those. No large fleet has run this.

Two mechanisms went: the memory of the epochs at which 4,096 vacant keys had been written, and the question to the directory before a member first dials a peer.

## Wrong guesses

- **That the row alone could always be read first.** A write to another member's key then waited for a slow store twice, and `SlowStoreTest` failed on all of its eight seeds. The directory is now asked beside the row until a table's rows have proved
  to name owners, and for 5 s after a row was 100 ms late.
- **That waiting in the member was free for flow control.** A call that found a silent owner in the row kept its place in the lane, and 25 such calls held up all others. It now goes round once more, as a call that waits for a lease.
- **That grants would be late by themselves.** On four starved cores, 0.82 and 0.47 of the orphans were still claimed during the recovery, in two runs. A player's read and write counted as two uses, and a read that the store was slow to
  answer asked its own member, which asked for the grant. Neither does now.
- **That hints to ended members could simply vanish.** A call that was already on its way to one still waited for the silence. The roster now ends that wait too.
- **That a row's owner could be followed as the directory's is.** A member that no longer had the key took it back. A tester found that.

The new messages shifted the simulation's random numbers, which showed three older faults: a timer was paused if its key left a stuck owner just under 2 s after the run began; the first member of a new fleet to count as warm was given every
busy key; and a burst could pass for a lasting majority. All are mended. `SmallMarketTest.aMembersBurstTakesNoKeyAwayAgain` still fails on seed 10 of the first 24, where a move was earned just before the keys met.

## What still stands in the way

- The survivors' CPU, as above.
- On a starved machine the directory is still asked about many orphans, probably for rows that are over half a second late.
- An orphan that is read and written at once has its row read twice, and a third time when it is claimed.
- While a shard elects its leader, each read with no hint asks the directory for an owner, which is useless for an orphan.
- Members that stand in for the same key race, and the losers go to the directory.
- The directory still holds every owned key, at about 22 million in 3 GiB. 100 million were not tried.
- Ending a crashed member after 0.6 s was not built. In the study it made the longest write 0.6 s in place of 2.6 to 2.9, at the price of 6,700 renewals a second for 1,000 members.
