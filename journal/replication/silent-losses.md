# Mistakes that went unnoticed

Each lies outside the promises' assumptions, and each is an easy mistake to make. All were found by reading, and the
options were weighed by argument; only the chosen ones were built.

## Every coordinator comes back empty

Without `rebuild-coordinator` that looked like a first boot. The new coordinator granted keys while the old leases still
held, and used epochs and member ids again. The store accepts a claim at its stored epoch, as a resend needs, and knows a
resent commit by member id and number. So two owners could share an epoch, and a commit could pass for one that had landed.

| Option | Verdict |
|---|---|
| A command that must be run once after the first boot | One more step for every user, and it ends up in the start script. |
| A record in the store of the coordinator's life | Every kind of store must implement it, and no member could join while that shard is down. |
| A random starting point | Unique but not ordered: a paused member's old, higher grant would fence the new owner, which would go on serving reads. |
| **Always wait out a lease, and start from the wall clock** | Chosen. |

Ids start at the milliseconds since 2026, and epochs at 1,024 times that. A partition has granted 274,000 keys a second at
most, so neither overtakes the clock. The directory grants nothing before its first roster, which follows the wait and
marks all earlier ids as expired. The price is 3 s at a cluster's first start, eleven-digit member ids, and a few bytes
for each on the wire. The test kit skips it, since its cluster id dies with it. The generation stays, for an operator who
does not want to trust the clock.

## A new shard's first clock is far ahead

A shard's time advances at twice the real rate at most, but its first reading had nothing to be checked against. A year
ahead, it put the horizon in the future, and every write ended as unknown for a year.

The first idea was to have no horizon until the shard had run for one retention. But then a request older than the
retention would run on a new cluster, against the promise. What works is the symptom itself: while the horizon is in the
future no member can write, so no receipt has been dropped. A shard that has never been written therefore starts its time
again when a leader's clock is behind the horizon. `restore` writes without members, so it checks the horizon against its
own clock first. If the members' clocks are as wrong as the leader's, they do write, and the horizon stays.

## PostgreSQL promotes a standby that is behind

The writes are gone whatever Leasehold does. The harm that it can prevent is members building on what is left.

| Option | Verdict |
|---|---|
| Refuse any new timeline that follows a primary with no synchronous standby | Stops a clean switchover, and misses the wrong one of two standbys. |
| Remember the log position or transaction id of the last answer | The new primary soon uses both again. |
| **Count each connection's calls in a table** | Chosen. Exact, and needs no privilege. |

Each call carries the numbers of its member's last answered calls. Every attempt has a new number, so one whose answer was
lost cannot stand in for a later one. A member that finds the database behind marks it as halted for all, since the others
cannot tell. The row's update replaces the empty log message that made each transaction wait for the standby; the
difference in cost was not measured. Others can still read or write the older data until that member's next call, 5 s at most.

## A shard or a partition loses all of its disks

An empty shard looked new and showed its keys as absent. An empty partition, under a lease group that had survived, would
have granted keys that still had owners. The likeliest cause is not three dead disks but three volumes that were not
mounted, and that case was worse than it looked: the empty replicas elect a leader, and when the true folders come back
one at a time, that leader's log can overwrite them.

| Option | Verdict |
|---|---|
| The lease group logs each shard's first life, and the shard asks before its first claim | The plan at first. It changes the lease log and snapshot, which a replica of 0.1.0 cannot read, and it stops the shard too late: Raft has already elected. |
| A flag for the first start | It stays in the service file. |
| A mark in the cluster file | Servers read copies of it, often read-only. |
| **Every server keeps a list of the groups that have had a leader, and an empty replica asks before it stands for election** | Chosen. |

The lists only grow, so they need no agreement: servers trade them with the coordinators every five seconds, and at once
on news. A folder of 0.1.0 is covered from its next start, since its group has a leader again. An empty replica needs an
answer from every coordinator, and gives the other shards' servers a second, in case the coordinators are empty too.
Shards do not vouch for partitions, because a coordinator that comes back wholly empty is safe, as above.

JRaft never stands for election while it has no list of replicas, so that list is now withheld until the answer is in.
The one mechanism covers a group of one, which otherwise elects itself inside `init`. It has a side effect that only the
source showed: such a node refuses every pre-vote, and so would have blocked the unanimous election that a wiped replica
must join. `RaftLink` grants those itself.

No new command was needed, since `trust-disk --accept-loss` already means "vote with what you have". The price is that a
new shard cannot start before the coordinators.

Besides `LostGroupTest`, six servers of 0.1.0 were upgraded one at a time, with a write from a member of 0.1.0 after each.
All three of the shard's folders were then deleted, and it refused.

## Other caveats that excused a default

| The docs said, or left unsaid | Now |
|---|---|
| A key's receipts do not count against the memory cap | They do. A row can hold 128 KiB of them beside an 8-byte value. |
| `replace` drops the cluster file's comments | It changes one line. It had also made relative TLS paths absolute, in a file that is then copied to other hosts. |
| Data on the disks is not encrypted, and the folder took the default mode | A folder that the server creates is its user's alone. |

## Still open

- A cluster in which every server is empty can be told from a new one [only by something outside its folders](../bugs/empty-folders.md), though its first leader no longer overwrites
  the true folders; see [lost-majority.md](lost-majority.md).
- A group is listed a few milliseconds after its first election, not before it.
