# Where a zone's recovery stands

## The problem

With 400 members, a killed zone's keys should be writable after 5 s on 90% of the hosts and 7 s on all. [Wide lanes](orphan-burst.md) and [drills](../speed/survivors-compilers.md) took most of the failed calls away, but 90% still needed 7.1 s.
This entry says what those seconds go to, and why the ideas that are left were not built. The large run is that of [3eec59f9](../speed/where-time-goes.md#400-members-with-wide-lanes-and-rehearsals).
[A later entry](long-bursts.md) mends the lab, repeats the run of 96 members, and has the latest table of the targets.

## Where the seconds go

| After the kill | What happened |
|---|---|
| Until 1 s | Only 2% of the players had come back. 85% came in the next second, and the rest in the third |
| 0.7 to 2.1 s | The four shards that had lost their leaders got new ones. The last two leaders seem to have been killed about a second late |
| About 2 s | The leases ended |
| Until about 4.5 s | The two members whose logs were read still had an answer from the store overdue |
| 4.2 s; 5.4 s; 7.1 s | The first member with drills had finished; half; 90% |

- **The lab is a second late.** Its players should come back between 0.2 and 0.8 s. But after the kill each host and each member first goes through all of the lost keys, on cores that are full. That was left as it is, so that runs stay comparable.
  It lengthens the recovery, and it may spare some calls, whose deadlines are later for it.
- **The last keys are those whose first write timed out.** With drills that was 2.4% of them. The sampled failures name the store.
- **Four machines then led two shards each,** and had 10 to 19% of their time idle. They sent 75,000 packets a second, and their tunnels waited ten times as long as they ran. The machines that still led one shard had 20 to 43% idle.

## Links to the followers, which were not kept

A member is connected only to leaders. So when one dies, every member has to dial and shake hands with two followers before it can even ask who leads, just when its turns take hundreds of milliseconds.
We guessed that this explained the store's late answers. [standby-links.patch](../attempts/standby-links.patch) keeps a link to every server.

Half of the hosts had it in one run of 1,000 members, with 0525987e. The median host needed 31.5 s with it and 30.8 s without, and failed 134,000 and 130,000 calls. Those survivors had no CPU left at all, so a second could have been hidden.
It was not tried with 400 members.

## The other targets

Each figure is one run.

| Target | Wanted | Measured |
|---|---|---|
| 1,000 members | 10 s | 31 s on the median host. Engines took 87 cores, compilers 72, collectors 18, and the lab's own hosts 23. A survivor gets 10,000 orphans there, and is offered four times the calls |
| A silent zone | 8 s | Not run at full size on this code. It took 20 s on fa70a790 |
| 96 members on one machine | 4 s, and 59,000 calls fail | 23.8 s, and 415,000 calls failed until then, 1,003,000 in all three stages. That is worse than [before](orphans.md#what-it-gains) |
| One owner killed or frozen | No call fails | None did, in two runs of 4 members on four cores, one of them with TLS. The keys were writable after 1.9 to 2.4 s. In a third run, which shared those cores with another lab, the second of two kills failed 3,900 calls |
| A rolling restart | No call fails, and the write p99 stays within 1.5 times | None failed in those two runs. The median second's write p99 rose from 11 to 35 ms, and from 26 to 45. The new JVM compiles on the same four cores |

In the run with TLS a killed leader failed no call either, and the longest call took 0.8 s. The longest write of its rolling restart took 0.3 s.

**The machine of the 96 members was full before the kill.** It had no idle time, the optimizing compilers took 11 of its 32 cores in the steady seconds and the engines 5, and 316,000 calls had failed in the warm-up.
So that command measures a cold fleet more than a failure. The run was of be688bc5, whose drills ran amid the failure: they judged a core to be free by how late a nap ended, and Linux gives a sleeper a core at once. They now spin for 200 ms instead.

## What was not built

| Idea | Why not |
|---|---|
| A path of its own for a burst, with one short loop for all orphans | An orphan costs the engine about 140 µs with cold code, and the profile is flat: no method of ours has 2%. Decoding, the function, the ledger and the answers would remain. The rest would be a second copy of the rules of a write |
| One commit for many orphans | A rejected commit fences all of its keys. 3% of the lab's orphans are shared keys that several members write at once, so nearly every such commit would be rejected |
| A new leader of the leases that counts from before its election | It would gain 0.5 s, and only if that leader was in the lost zone. A former leader votes without waiting, so it needs a new rule of elections. It also leaves living members less time to find the new leader |
| Ending a crashed member after 0.6 s | It needs 3.3 times the renewals. With 1,000 members the leases' thread already takes 0.4 to 0.5 of a core, so it could not be the default. It does nothing for a silent host, and one killed owner already fails no call |
| A new member that takes its load gradually | Its callers decide that. The zone's return failed 30,000 calls in this run, where it had failed 127,000, with no change that was made for it |
