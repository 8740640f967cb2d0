# A copy was admitted while the original's processes were cut off

This was a known issue, and the control of `CopyAtCutOffIsServed` showed it. A process that cannot reach the coordinator [keeps its server](../postgres/one-database.md) and renews no mark. A start on a copy saw the mark stand still, and both databases answered.

**Fix.** Such a process now leaves a note in the database, with the server's address, port and database. Every later copy has the note. A start on another server is refused while a note from another place is newer than the mark.
A restart keeps its place, so it is not refused. A process that closes takes its note back, and one that runs on moves the mark itself.

| Considered, not built | Why not |
|---|---|
| Let the permit run out | The only complete fix. But writes are promised to go on while the coordinator is down, and the process cannot tell that from being cut off |
| Take any call that is later than the mark for a note | A failed try to start makes such calls too |
| Keep a note at all times, and not only while cut off | It closes the gap. But a start cannot tell dead processes from those that are cut off, so every failover that kills them all would need `after_restore` |
| Have every move declared | A base backup that is started cannot be told from a restart |

**Cost.** One more call every few seconds while the coordinator is away. If all processes are killed during that time, and PostgreSQL is then promoted or comes back at another address, starts wait until `after_restore` is called.

**What is left.** A copy that is made after the last mark and before the note, about 3 s later. The program shows that. A copy whose server sees the original's address as its own passes too, as does a running process that is led to a copy.

**A second attempt, built and not kept.** Every process noted its use each second, and a note counted if it was from 3 s before the mark or later. `CopyAtCutOffIsServed` was then refused, and `DurabilityTest` and `OwnDatabaseTest` passed.
But so was a plain recovery refused: with the coordinator up throughout, the member was killed, and PostgreSQL crashed and came back at another address. Without the change that start succeeds. It is what a power cut does to
a host of containers. Each was one run on separate processes.

No rule can have both. A disk snapshot from just before the cut has the same bytes as that crashed server's folder, and in both cases the coordinator has only heard the marks stop.

**Test.** `OneServerTest.aCopyFromWhileAProcessWasCutOffIsRefusedUnlessThatOneHadStopped` failed without the fix. `aRestartIsNoCopyEvenIfAProcessWasCutOffBeforeIt` covers the restart.
