# A burst of orphans that outlasts ten seconds

## The problem

With [1,000 members](../speed/where-time-goes.md#1000-members-with-shared-packets-to-the-shards), a zone's keys were writable after 29 s at half of the members, 58 s at 90% and 174 s at the last. With 400 it was 5.7, 7.1 and 12.9 s.
This entry says what the logs and samples of that run (0525987e) show, what was changed, and where the targets for a zone's loss stand.

## What the recovery waited for

| After the kill | What happened |
|---|---|
| Until 1.4 s | The groups that had lost their leaders got new ones |
| Until about 11 s on the median host, and 16 s at 90% | **The lab held the players back.** Each host boxed and grouped all 6.7 million orphans, while it held its fleet's lock. Its own processes took up to 44 of the survivors' 448 cores. The times are those of each host's first report after that lock |
| About 5 s | One host killed its members this late, so we infer that the last leases ended at about 7.5 s |
| 2 to 17 s | The survivors had 9 to 14 cores idle in all. Engines took 83, and compilers 63 to 83 |
| About 17.5 s | **The members stopped expecting orphans,** 10 s after those leases. Hosts that finished by 17 s had claimed 1% of their orphans, and those that needed 25 s 43%. The directory's threads went from 0.7 to 2.5 cores |

The store's leaders and the coordinators had idle time throughout. Nearly all sampled failures had waited in a member's own line.
A survivor is handed 20,000 calls with a timeout of 3 s, and the quickest hosts wrote about 1,000 orphans a second for each member. So most of those calls must fail, which is most of the 15 million.

**The last hosts were those that had had the least CPU to spare.** They had no more orphans, and had spent as much on drills.

| Surviving hosts, in quarters; medians | | | | |
|---|---|---|---|---|
| Idle cores of 4, before the kill | 1.26 | 1.02 | 0.77 | 0.53 |
| The players came after, s | 8.3 | 10.3 | 12.6 | 15.1 |
| The host then needed, s | 13 | 18 | 24 | 43 |

The very last host had lost 2.2 cores to other tenants, and had failed 220,000 calls in the steady seconds. The next to last finished after 76 s.

## The lab

A host among many now finds and deals out the orphans once, before the kill, and keeps only its own members' shares. **That shortens a reported recovery with no change to the product,** by up to 11 s with 1,000 members and about 1 s with 400.
It may also fail more calls, since the players now come before the leases have ended. So later runs on separate machines do not compare with earlier ones. A run on one machine still looks for the orphans again after the kill.

## The members: options

[long-bursts.patch](../attempts/long-bursts.patch), on 1e8f2c74, has each option behind a property. Two kinds of run compared them.

- **The simulation** had one survivor with 10,000 orphans, whose players retry after 20 ms, and a few hundred other calls a second. A turn cost 100 ms and a message 200 µs, or 50 ms and 400 µs. Each figure is one seed.
- **Real processes** ran as eight fleets side by side on a 32-core machine. The members of a fleet were put on one core just before the kill, and its servers on three. Their JVMs were under a minute old.

      ./leasehold lab run tidewater --members 6 --keys 120000 --rate 12000 --ids 100 --warm-up 35 --steady 2 --seconds 3 --shards 2 --directories 1 --faults kill-zone

| All writable after, s | Simulated, 200 µs | Simulated, 400 µs | Real, in three quiet rounds | In a disturbed one |
|---|---|---|---|---|
| As it was | 36 | 67 | 27, 19, 24, 24, 21, 22 | 36, 34 |
| A: wide lanes for up to 60 s, and no keys taken while writes wait in line | 26 | **91** | 20, 17, 14, 17, 24, 17 | 32, 35 |
| A, but no keys taken while any burst lasts | | | 16, 25, 17 | 26 |
| A, with 256 calls in place of 1,024 | | | 27, 23, 15 | 26 |
| A, with 4,096 | | | 27, 30, 25 | 38 |
| A, and no call starts with less than two round trips left | 20 | 83 | 19, 15, 14 | 26 |
| A, and each started call that times out narrows its lane | 24 | 42 | | |
| **B: only no keys taken while writes wait in line,** for up to 60 s | 26 | 42 | See below | |

A gains a quarter on real processes. But it collapses in an engine so slow that 1,024 calls outlast their timeout, and such hosts are the tail.

Both cost something if the lost keys are simply used too fast for good, since only taking them helps then. With 4,000 simulated calls a second on them, the fourth ten seconds answered 17,300 calls as it was, 11,100 with B, and 8,700 with A and narrowing lanes, at five times the latency.

**B was kept, with a limit of 40 s,** as the smallest change, and one that leaves the first 10 s alone. In `OrphanBurstTest` a backed-up survivor asks for no grant, where it asked for 684.
**On real processes it then showed no gain:** 25, 25, 22 and 17 s with it, and 16, 25, 18 and 26 s without, in one round. So it rests on the simulation and on the large run's claims, and should go if a large run does not bear it out.
[In the next one](../speed/where-time-goes.md#1000-members-on-the-final-code) the claims fell to a third, so it stayed.

## 96 members on one machine

**It is still worse, and the drills were not the cause.** Each column is one run, on the same 32-core machine. Both were ended after the recovery, so their answers were not checked.

    ./leasehold lab run trades --members 96 --keys 480000 --rate 48000 --warm-up 60 --seconds 60 --replicas 6 --faults kill-zone

| | 0e351f05 | With this entry's changes |
|---|---|---|
| Calls that failed in the warm-up | 82,000 | **None** |
| All writable after, s | **14.7** | 24.3 |
| Calls that failed until about then | 343,000 | 627,000 |
| Offered writes that were answered in the second 5 s, of 36,000 | 21,000 | 2,800 |

**We suspect the wide lanes,** which 0e351f05 does not have. The simulation shows the same with 2,500 orphans and an engine that needs 600 µs for a message:

| Calls that may start in a burst | 1,024 | 128 | Only the window's | 1,024, and fewer after slow answers |
|---|---|---|---|---|
| All writable after, s | 30 | 19 | 21 | 30 |
| Writes that timed out after they had started | 6,565 | 447 | 142 | 3,849 |

That was not tried on the 96 members, whose pacing is new too. The wide lanes stay, since they [halved the failures](orphan-burst.md#wide-lanes-as-they-were-kept) of 400 members on separate machines.

## Pacing in the simulation

Random seeds with 60 more members were too dear: 20 had not ended after two minutes of CPU. `PacedFleetTest` has two fixed scenarios with 300 members instead, which take 7 s. In one the coordinators stall. In the other a zone fails behind full links, and convoys hold about 800 requests.

## Where the targets stand

The rows for separate machines are from before this entry's changes, with one run each. [The final code's runs](../speed/where-time-goes.md#the-runs-before-the-release-of-0120) came later.

| Target | Measured | The profile | Attempts | Ways that are left |
|---|---|---|---|---|
| 400 members: under 150,000 calls fail, and 0.1% of those on other keys | **133,000**; 0.2% | Survivors are short of CPU, and their optimizing compilers take as much as their engines | [Rows that name owners](orphans.md), a shorter lease, [wide lanes](orphan-burst.md), [drills](../speed/survivors-compilers.md) | The burst's width, as below |
| Writable after 5 s at 90%, and 7 s at all | 7.1 s; 12.9 s | [The same](zone-recovery.md#where-the-seconds-go). The lab was a second late | The same | None that a library has against the compilers |
| A silent zone, 8 s | Half 8.2 s, 90% 9.6 s, the last 18.3 s; 365,000 failed (1e8f2c74) | The same | Those, and rows that are kept while an owner is doubted | None seen |
| 1,000 members, 10 s | Half 29 s, 90% 58 s, the last 174 s | Above | Convoys, links to followers, and this entry's | A cheaper steady call, since spare CPU decides. A, with a width that follows the engine's speed |
| 96 members: 4 s, and 59,000 calls | 24.3 s; 627,000. **Worse than the 14.7 s of 0e351f05** | [The machine is full](zone-recovery.md#the-other-targets), mostly with compilers | Those for 400 | **Begin a burst narrow, and widen it while answers come in time.** Start no call that has too little time left |
| One owner killed or frozen: no call fails | **None did** in three kills and a freeze, of 4 members on four cores at 3,000 calls a second. Writable after 1.9 to 2.4 s | The one run that failed 3,900 shared its cores with another lab | A shorter lease | |
| A rolling restart: no call fails, and the write p99 stays within 1.5 times | **None failed.** 26 ms against 13.5 in that run, which is 1.9 times | The new JVM compiles on the same cores | The warm-up; no tuning here | It has not been measured with a machine for each member |
| A crashed member ends after 0.6 s | [Not built](zone-recovery.md#what-was-not-built) | | | |
