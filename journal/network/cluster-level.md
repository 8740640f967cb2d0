# When members may store a new format

## The problem

0.12.0 must roll to 0.13.0 with no stop, and most of this release's fixes change what members store for each other: tables' entries, the order of indexes, the states of timers.
A 0.12.0 member drops what it does not know when it rewrites an entry. Connections and replica groups already had a level. Nothing said that no old *member* runs, or will come back.

## Options

| Option | Verdict |
|---|---|
| A permit for each feature, as up to 0.11.1 | Each fix would bring its own message, flag and census. They were deleted for that reason |
| A command by which the operator ends the upgrade | It gives the longest way back. But a cluster whose operator forgets it keeps bugs that lose data, so the default is not safe |
| Rise as soon as all who hold a lease are new | After a coordinator's outage in mid-deploy, the first new member to join again would lock out hundreds of old ones. So would a new command that runs while a single instance restarts |
| **Rise after a minute of serving members with no old process heard** | Chosen |

The minute is counted in seconds in which a renewal came, so neither a pause of the leader nor a time with no member counts. Every message counts as being heard, so an old gateway or an old `status` in a scheduled job holds the level down too, and the log names it.
A new cluster decides with its first member, so that tests and new users never see the old formats. A member that knows the level tells a rebuilt coordinator.

At first every rebuilt coordinator counted as new. A model-run test of the roll showed that one which was rebuilt in mid-roll then locked out an old member that was paused (`RebuildInRollLocksOutOldMember`). It now waits the minute if it hears a member of its predecessor that does not know the level.
It still counts as new if every member has been restarted. Waiting then too would put each later rebuild, for good, a minute back on the old formats and their bugs.

## A wrong first design

The level was first a log entry of its own, and a notice before each admission and renewal. That worked, but the notice could be lost and cost a message with every renewal. It also changed the course of every simulated run, since all draw from one random source.
Two scenarios then failed by chance (`OrphanBurstTest` with 140 failed calls, and `UnfitMemberTest` with a feed's parts late), and both seeds of `KnownSeedsTest` passed. Those two scenarios belong with the four that are known to fail on other seeds, and are not mended.
The level now travels in the admission's own entry and answer, and only members that predate it get the notice.

## What it costs

An old member that is cut off for over a minute, when it is the last one, is refused on its return and must be restarted on the new release. So is a batch job that was not rebuilt.
An old command that only reads from the bundled store, such as `get`, does not ask the coordinator and still works.

## Tests

`LevelRiseTest` has the rule. `RollingUpgradeTest` rolls real processes on both stores under a game that uses transfers with ids, timers, events, a consumer, indexes, a ranking and a declared version. It takes a canary back once, and allows no failed call.
`LabTest` rolls too, with the check of linearizability.
