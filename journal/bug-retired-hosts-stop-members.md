# Members go over to retired coordinators, and stop

Open. Found by a model-run test of the fixes to PostgreSQL. In `RetiredHostsStopMembers` all three coordinators are replaced while members run, and the old hosts come back empty with their old file.
When the real leader restarts, a member can go over to them. [The database refuses it](bug-second-coordinator-on-postgres.md), so its writes time out while the old hosts run.

**Cause.** A `ReplicaGroup` keeps its first addresses for ever, and follows whichever of them claims to lead while its leader is silent. The lease, the mark and the directory each have such a group, so they can also part,
and a member then read a stale value.

| Built, on separate processes | Result |
|---|---|
| A member whose store has seen a mark rejoins no coordinator without one | A stale read in the one run. By reading, the rival was [given a mark](bug-rival-coordinator-given-a-mark.md) |
| A mark from another generation or history ends the lease | A stale read in one run of three, and writes timed out in all. The directory probably went over alone |
| `candidates()` gives only the address book's entry, if there is one | Neither a stale read nor a stopped member, in one run of each program |

The last is the way to go on, but it was not kept. It changes every group of every process, and the book is only advice: the first addresses are how a process gets back from an entry that is wrong or out of date.
That needs the simulation and a test of `replace` and `rebuild-coordinator`, for which there was no time.

**Workaround.** Keep replaced hosts from starting again, or stop them.
