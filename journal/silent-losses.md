# Three mistakes that went unnoticed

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

## Still open

A store shard that has lost all of its disks looks new, and shows its keys as absent. The remedy would be for the lease
group to record each shard's first life, and for an empty shard to ask it before the first claim.
