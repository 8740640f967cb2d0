# What servers get back after a repair

In 0.9.1 each repair forgot something. `trust-disk` gave a shard its settings back only if the run that gave the order also lived to the end. A restore told the coordinator of expiry, but not of timers.
A rebuild told it nothing. Versions went back with the disks. Nine programs showed this; see the bugs on [settings](../bugs/trust-disk-loses-settings.md), [versions](../bugs/repairs-lower-versions.md) and [the coordinator's flags](../bugs/coordinator-forgets-timers.md).

## Who carries the facts

| Option | Verdict |
|---|---|
| The command does it on every run | Members can start between the order and the rerun, and a cluster's only shard has nobody to ask. Not built. |
| The shard asks the other shards | The same for an only shard, and it tells a rebuilt coordinator nothing. Not built. |
| The coordinator admits no member until a trusted shard has its facts | A rebuild forgets which shard that is, a move needs no member, and one shard's repair would stop all. Not built. |
| **The coordinator keeps a copy, and the shard waits for it** | Chosen. The coordinator already asks each shard for its fence four times a second, and a rebuilt one admits nobody until all have answered. The facts ride on that answer when their digest has changed, so there is no further message. |

The copy trails a new setting by up to 250 ms. Holding `keepFor` until it is logged would close that, for up to a second of each call. It matters only if every shard loses its disks in that moment,
and the setting is then one of the writes that `trust-disk` gives up. That was wrong, since later writes then go unrecorded too: [0.11.0 holds the answer](../bugs/lost-settings-in-silence.md).

## How a shard knows that it must wait

The first idea was to keep in the summary the history in which the shard last served. A folder of 0.9.1 has none, so an upgrade would look like a loss, and would wait for coordinators that may be upgraded last.
Remembering the order in memory fails if the replica restarts before it logs anything.

So the first leader of a history notes in its first entry that no founding order began it. That entry has a number for the opposite case, of which earlier releases keep the maximum, so a negative one passes them by.
Two cases count as a loss without being one: folders from before 0.7.1, which have no such entries, and a new shard whose founder restarts before its first. They get a needless jump of versions.

A group on empty disks starts at the oldest level, which rose only once every replica had been seen. With a replica absent it could log neither a fence nor a setting.
The level now leaves out the replicas that the order does, since those can only come back empty.

## Versions

| Option | Verdict |
|---|---|
| Add a jump to each version, as `restore` did | Each restore of a chain adds a day, which an earlier backup lacks. Any fixed margin does this. |
| Rewrite every row before serving | Simple, but a row takes 10 to 25 µs to read, so ten million keys would add minutes to an outage that may have lost nothing. Not built. |
| One floor for the shard, applied as rows are read | A move would carry it to the target's own keys, under their running owners. Not built. |
| **A floor for each range of keys, from the time of day** | Chosen. It costs a test for an empty map in each commit and read, and after a repair a look-up in a map of a few entries. |

The clock has a great deal of slack, since a key takes far fewer than 1,000 commits in a millisecond: it need only be past the previous jump. If it is not, the coordinator's copy or the backup shows that, and versions pass the known floor by a day.
Only if the previous jump has left no trace does a clock that is behind it lower versions. That takes an older backup, or the loss of the shard and the coordinator together.

## Tests

`RepairsTest` repairs real servers in a seeded order, and interrupts the commands. `-Drepairs.seeds=N` runs more seeds. The recovery simulation checks that no version comes again, with clocks that are up to an hour wrong.
Ten seeds of the first passed. Its first seed fails if the shard does not take the settings back, or if the keys that are left do not jump. The latter also fails 5 of the first 22 seeds of the simulation.
