# Where a zone's recovery stands

## The problem

With 400 members, a killed zone's keys should be writable after 5 s on 90% of the hosts and 7 s on all. [Wide lanes](orphan-burst.md) and [drills](../speed/survivors-compilers.md) took most of the failed calls away, but 90% still needed 7.1 s.
This entry says what those seconds go to, and why the ideas that are left were not built. The large run is that of [3eec59f9](../speed/where-time-goes.md#400-members-with-wide-lanes-and-rehearsals).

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

## Links to the followers

A member was connected only to leaders. So when one died, every member had to dial and shake hands with two followers before it could even ask who led. That takes about six of its engine's turns, just when a turn takes hundreds of milliseconds.
`StandbyLinks` now keeps a link to every server that the engine may call. It dials one a second, and pings an idle link once a minute. A follower so holds as many connections as it would as the leader.

## What was not built

| Idea | Why not |
|---|---|
| A path of its own for a burst, with one short loop for all orphans | An orphan costs the engine about 140 µs with cold code, and the profile is flat: no method of ours has 2%. Decoding, the function, the ledger and the answers would remain. The rest would be a second copy of the rules of a write |
| One commit for many orphans | A rejected commit fences all of its keys. 3% of the lab's orphans are shared keys that several members write at once, so nearly every such commit would be rejected |
| A new leader of the leases that counts from before its election | It would gain 0.5 s, and only if that leader was in the lost zone. A former leader votes without waiting, so it needs a new rule of elections. It also leaves living members less time to find the new leader |
| Ending a crashed member after 0.6 s | It needs 3.3 times the renewals. With 1,000 members the leases' thread already takes 0.4 to 0.5 of a core, so it could not be the default. It does nothing for a silent host, and one killed owner already fails no call |
| A new member that takes its load gradually | Its callers decide that. The zone's return failed 30,000 calls in this run, where it had failed 127,000, with no change that was made for it |
