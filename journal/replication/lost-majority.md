# A group that has lost most of its disks

## The problem

Two of a shard's three volumes were not mounted at a restart, and the third replica had been down for a while. All three
answered, so the [restart rule](restart-rule.md) allowed a unanimous election, and the lagging replica won it. It served an
old value, `status` said healthy, and its higher term overwrote each true volume as it came back. The rule's proof needs
"at most a minority of the disks is bad", and nothing checked that even where it is plain to see.

There are two harms, and they need different cures: electing over missing data, and overwriting the data when it returns.

## Not electing

| Option | Verdict |
|---|---|
| Refuse when a majority has no log | Stops a new group whose first leader crashes before it has sent its first entry. |
| Refuse when a majority has never voted | Chosen. Founders have voted. A replica that is half refilled has a term and a log but proves nothing, so a file marks it and it reports itself as empty. That needs no new message, so 0.3.0 peers are counted too. |
| Let the survivor lead if it never restarted | It may have been cut off while the others went on. One test relied on this, and now gives the operator's order. |
| Other servers remember how far a group has committed | Chosen as well, since a rolled-back disk does not look empty. A candidate must reach that mark. It is a lower bound, so a stale or missing mark never stops a sound group. |
| Wait for every coordinator's mark before any election | A shard could then not restart while a coordinator is down. It waits one second. |

Two holes in the first draft were found by writing its scenarios. The poll's verdict was final, so empty replicas that had
polled each other would vote for the first log to come back; the count is now taken at each vote. And the empty majority
could simply follow a survivor that still believed that it led, with no election at all.

A group of one elects itself inside JRaft's `init`, and asks nobody. Its vote file refuses to store the vote until the marks are in.

## Not overwriting

A group does begin again: an operator accepts a loss, or every coordinator comes back empty. Its new log then had the same
small terms and indexes as the old one, so a returning folder was either overwritten or, worse, taken to match.

| Option | Verdict |
|---|---|
| A history id in a file, passed on with the entries | A new message, and a crash between the first entry and the file refuses a sound replica. |
| The same, with the point at which the histories part | Lets a merely lagging folder rejoin unaided, for a second file format and more races. |
| **The history is the term's high bits** | Chosen. Raft already syncs the term before it uses it, carries it in every message, and orders by it. |

A new history starts at the wall clock's milliseconds, above any term that is known. The 22 low bits count elections; if
they overflow, a replica that was down at that moment is refused and must be emptied. Groups begun by 0.3.0 are history 0.
Operators are shown only the count.

## Three limits that could be closed

| The limit in 0.4.0 | Now |
|---|---|
| A rolled-back shard served old values if the coordinators did not answer within a second | It waits for a majority of them. Checking a late mark instead would have kept it available, but it serves old values meanwhile, and its new term overwrites the mark that would show the loss. The price is that a shard whose replicas all restart during an outage of the coordinator stays down until that ends |
| Marks within a term were saved every 30 s, so "the last second" was untrue once the witness restarted too | A server also saves them when a peer's connection ends. The 30 s remain if all stop at one instant |
| `trust-disk` only advised stopping the members, which would go on showing lost values | It refuses while one holds a lease. Evicting them instead is limited to a tenth of the fleet at a time, on purpose |

## Still open

- Marks travel once a second, so a rollback of less than that passes. So does one that takes every server back. Members that outlive it
  could tell, as they do on PostgreSQL, if a shard's answers carried its position. [0.7.1 builds that](witnesses.md).
- When an operator vouched for one disk while a peer was silent, no new history began, and that peer rejoined as before. [0.7.0 closes that](trust-disk.md).
